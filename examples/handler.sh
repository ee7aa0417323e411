#!/bin/sh
# Keeps the current payload of each subject in a file, for a controller to read:
#
#   quorumcast consumer exec --data DIR --name setpoints --subject 'intake/*' -- examples/handler.sh OUTPUT_DIRECTORY
#
# Replacing a file is idempotent, so a repeated attempt does no harm. A one-shot
# command is not, so this handler refuses to guess after an interrupted attempt.
set -eu
output_directory=$1

if [ "$QUORUMCAST_ONE_SHOT" = true ] && [ "$QUORUMCAST_RETRY" = true ]; then
	echo "an earlier attempt may have taken effect; check the station" >&2
	exit 1
fi

# The subject is free text: reduce it to characters that are safe in a file name.
name=$(printf %s "$QUORUMCAST_SUBJECT" | tr -c 'A-Za-z0-9-' _)
cat >"$output_directory/$name.tmp"
sync "$output_directory/$name.tmp"
mv "$output_directory/$name.tmp" "$output_directory/$name"
sync "$output_directory"
