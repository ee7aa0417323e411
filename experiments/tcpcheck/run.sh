#!/bin/sh
# Usage: unshare -Urnm run.sh PROGRAM ONE_WAY_DELAY small|bulk reno|bbr
mount -t tmpfs none /run; ip netns add a; ip netns add b
$1 path $2 & path=$!
sleep 1; ip link set tuna netns a; ip link set tunb netns b
ip -n a address add 10.0.0.2/24 dev tuna; ip -n b address add 10.0.0.1/24 dev tunb
for n in a b; do ip -n $n link set tun$n up txqueuelen 10000; ip netns exec $n sysctl -qw net.ipv4.tcp_congestion_control=$4 net.ipv4.tcp_no_metrics_save=1; done
ip netns exec b $1 listen $2 $3 & listener=$!
sleep 0.5; ip netns exec a $1 dial $2 $3; wait $listener; kill $path
