#!/usr/bin/env bash
# stage.sh NAME COMMAND...: runs the command, and prints how long it took, also to the file $STAGE_TIMES if that is set.
name=$1
shift
"$@"
status=$?
[ $status = 0 ] && outcome=ok || outcome=FAILED
printf '== %-24s %3d min %02d s  %s\n' "$name" $((SECONDS / 60)) $((SECONDS % 60)) $outcome | tee -a "${STAGE_TIMES:-/dev/null}"
exit $status
