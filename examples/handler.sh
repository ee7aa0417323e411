#!/bin/sh
# Keeps the current payload of each subject in a file, for a controller to read:
#
#   quorumcast consumer exec --data DIR --name setpoints --subject 'intake/*' -- examples/handler.sh OUTPUT_DIRECTORY
#
# Replacing a file is idempotent, so a repeated attempt does no harm. A one-shot
# command is not, so this handler refuses one that may have run before.
set -eu
output_directory=$1

if [ "$QUORUMCAST_ONE_SHOT" = true ] && [ "$QUORUMCAST_RETRY" = true ]; then
	echo "an earlier attempt may have taken effect; check the station" >&2
	exit 1
fi

# The subject is free text. Accept only those that map to a file name of their own.
case $QUORUMCAST_SUBJECT in *[!A-Za-z0-9/-]*)
	echo "the subject must consist of letters, digits, '/' and '-'" >&2
	exit 1
	;;
esac
name=$(printf %s "$QUORUMCAST_SUBJECT" | tr / _)
# Handlers of different subjects can run at once, so each needs its own temporary file.
temporary_path=$output_directory/.$QUORUMCAST_ORDER_ID
cat >"$temporary_path"
sync "$temporary_path"
mv "$temporary_path" "$output_directory/$name"
sync "$output_directory"
