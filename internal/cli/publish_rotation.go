package cli

import (
	"context"
	"fmt"
	"sync"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/record"
)

// publishFunc publishes one record.
type publishFunc func() (client.PublishResult, error)

// bundleRotations returns a function for each of files. A rotation is sent in one request with the given supplements
// and revocations of the generation that it starts, so the functions may be called in any order, or concurrently.
func bundleRotations(ctx context.Context, peer *client.Client, files []*record.File, abandonsOrders bool) []publishFunc {
	publishers := make([]publishFunc, len(files))
	for index, file := range files {
		publishers[index] = func() (client.PublishResult, error) { return peer.Publish(ctx, file.Armor()) }
	}
	for rotationIndex, rotation := range files {
		if rotation.Rotation() == nil {
			continue
		}
		request := client.RotationRequest{Rotation: string(rotation.Armor()), AbandonOrders: abandonsOrders}
		publishRotation := sync.OnceValues(func() (client.PublishResult, error) { return peer.PublishRotation(ctx, request) })
		publishers[rotationIndex] = publishRotation
		for index, file := range files {
			if (file.Type() == record.TypeSupplement || file.Type() == record.TypeRevocation) && file.Generation() == rotation.Rotation().Number {
				request.Supplements = append(request.Supplements, string(file.Armor()))
				publishers[index] = publishAfterRotation(publishRotation, publishers[index])
			}
		}
	}
	return publishers
}

// publishAfterRotation publishes a supplement a second time, which yields its own result.
func publishAfterRotation(publishRotation, publishSupplement publishFunc) publishFunc {
	return func() (client.PublishResult, error) {
		rotationResult, err := publishRotation()
		if err != nil {
			return client.PublishResult{}, fmt.Errorf("its rotation failed: %w", err)
		}
		result, err := publishSupplement()
		result.Duplicate = rotationResult.Duplicate
		return result, err
	}
}
