package client_test

import (
	"context"
	"fmt"
	"log"

	"marrowbasin.example/quorumcast/client"
)

// An actuator opens a named consumer and reports the result of each order.
func ExampleConsumer() {
	ctx := context.Background()
	consumer, err := client.New("/var/lib/quorumcast").OpenConsumer(ctx, "intakes", client.ConsumerOptions{Subjects: []string{"intake/*"}})
	if err != nil {
		log.Fatal(err)
	}
	for {
		delivery, err := consumer.Next(ctx)
		if err != nil {
			log.Fatal(err)
		}
		fmt.Printf("attempt %d: set %q to %q\n", delivery.Attempt, delivery.Subject, delivery.Payload)
		if err := consumer.Acknowledge(ctx, client.Acknowledgement{ID: delivery.ID, Result: client.ResultApplied}); err != nil {
			log.Fatal(err)
		}
	}
}

// An archive keeps its own cursor, and reads every order.
func ExampleClient_FollowOrders() {
	savedCursor := ""
	for order, err := range client.New("/var/lib/quorumcast").FollowOrders(context.Background(), savedCursor) {
		if client.HasCode(err, client.CodeCursorMismatch) {
			log.Fatal("the peer's disk was wiped or restored: read from the start and skip known IDs")
		} else if err != nil {
			log.Fatal(err)
		}
		fmt.Printf("store order %s and cursor %s in one transaction\n", order.ID, order.Cursor)
	}
}
