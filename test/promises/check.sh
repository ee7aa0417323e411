#!/bin/sh
# Runs the long form of the promise check, with three loads side by side. See docs/promises.md.
set -eu
if [ $# -lt 3 ]; then
	echo "usage: $0 PROGRAM SEED DURATION [TEST_FLAG]..., such as: $0 ./quorumcast 1 5m -old-executable /opt/old/quorumcast" >&2
	exit 2
fi
program=$(realpath -e "$1") seed=$2 duration=$3
shift 3
set -- go test -v -timeout 0 -run '^TestDeployment' . -executable "$program" -seed "$seed" -duration "$duration" \
	-loads ordinary,harsh,migration -peers 20 -fault-interval 3s -order-interval 1500ms "$@"
cd "$(dirname "$0")"
if [ "$(id -u)" -eq 0 ] && unshare --mount --net true 2>/dev/null; then
	# The mounts of the peers' volumes end with the namespace.
	exec unshare --mount --net sh -c 'ip link set lo up && exec "$@"' sh "$@" -power-loss
fi
echo "$0: no power loss and no load radio, which need root and namespaces" >&2
exec "$@"
