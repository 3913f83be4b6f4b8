#!/bin/bash
# shellcheck disable=SC1091,SC2154 # the file "hosts", which is written for each run, sets the addresses
# One machine's part in a round of the audit. See README.md.
#
#   machine.sh play T0 [FROM [UNTIL]]   follow the schedule, whose second 0 is at the Unix time T0
#   machine.sh ACTION MACHINES          perform one action now, if this machine is among them
#
# ME is this machine: a to f, or 1 to 4 for a recorder. KIT is what kit.sh made. DISK is a directory
# on the disk under test, and WORK one on another disk. PATIENCE, if set, is how long a recorder waits for one node.
# SKEW is by how many seconds the machines' clocks may differ. What a machine does is logged in $WORK/faults.
set -u
: "${ME:?}" "${KIT:?}" "${DISK:?}" "${WORK:?}"
. "$KIT/hosts"
store=$DISK/store
skew=${SKEW:-0.1}
export VERDICT_CA=$KIT/certs/ca.pem VERDICT_CREDENTIAL=$KIT/certs/client-admin.pem
export VERDICT_ENDPOINTS=$a:7400,$b:7400,$c:7400,$d:7400
ulimit -n 20000
mkdir -p "$WORK"

# threads_not_in counts the threads of the node that are not in a state, as /proc names it.
threads_not_in() { grep -hs '^State:' /proc/"$(<"$WORK/pid")"/task/*/status | grep -cv "^State:.$1"; }

signal() {
	kill "-$1" "$(<"$WORK/pid")"
	while [[ $# == 2 && $(threads_not_in "$2") != 0 ]]; do sleep 0.005; done
}

do_start() {
	local map=$KIT/cluster.yaml
	[[ $ME == f ]] && map=$WORK/cluster.yaml
	"$KIT/verdict" serve --cluster "$map" --node "$ME" --data "$store" --tls "$KIT/certs" \
		--listen :7400 --peer-listen :7401 >>"$WORK/log" 2>&1 </dev/null &
	echo $! >"$WORK/pid"
}

do_bootstrap() { "$KIT/verdict" bootstrap --cluster "$KIT/cluster.yaml" >>"$WORK/log" 2>&1; }
do_boot() { rm -rf /dev/shm/verdict-"$UID" && do_start; } # a reboot voids the rollback counter
do_join() { "$KIT/verdict" node map >"$WORK/cluster.yaml" && logged start; }
do_kill() { signal KILL Z; }
do_term() { signal TERM Z; }
do_pause() { signal STOP T; }
do_resume() { signal CONT; }
do_snapshot() { cp -a "$store" "$WORK/snapshot"; }
do_restore() { rm -rf "$store" && cp -a "$WORK/snapshot" "$store"; }
do_copy() { do_snapshot && do_restore && rm -r "$WORK/snapshot"; } # the same contents, none of them flushed
do_wipe() { rm -rf "$store"; }
do_fill() { fallocate -l $(($(df -B1 --output=avail "$DISK" | tail -1) - 3 * 2 ** 20)) "$DISK/fill"; }
do_free() { rm "$DISK/fill"; }
do_ahead() { jump 86400; }
do_behind() { jump -1800; }
jump() { date -s "$1 seconds" && sleep 14 && date -s "$((-$1)) seconds"; } >/dev/null

do_corrupt() {
	find "$store" -name '*.sst' -not -path '*damaged*' | while read -r table; do
		dd if=/dev/urandom of="$table" bs=1 count=64 seek=$(($(stat -c%s "$table") / 2)) conv=notrunc status=none
	done
}

# recorder RATE SEED starts one process that offers load. The spare is among its endpoints only if it will join.
recorder() {
	local endpoints=$a:7400,$b:7400,$c:7400,$d:7400,$e:7400
	grep -q '^[0-9.]* *join' "$KIT/schedule" && endpoints+=,$f:7400
	"$KIT/verdict" chaos --endpoints "$endpoints" --credential "$KIT/certs/client-audit.pem" --clients all --rate "$1" --seed "$2" \
		--duration 24h --patience "${PATIENCE:-10s}" --record "$WORK/record.$2" --out "$WORK/run.$2" >>"$WORK/log" 2>&1 &
	echo $! >>"$WORK/pids"
}

do_record() { recorder $((3000 / ${#recorders[@]})) "$ME"; }

# do_share offers the same load from eight processes in all, for faults that keep more sockets open than one may have.
do_share() { for share in $(seq $((8 / ${#recorders[@]}))); do recorder 375 "$ME$share"; done; }

do_replace() {
	[[ $ME == 1 ]] || return 0
	log_fault "$EPOCHREALTIME" replace 4 5
	log_fault "$EPOCHREALTIME" kill 5 # it runs only once it has joined
	{ "$KIT/verdict" node replace e f="$f:7400" && log_fault "$EPOCHREALTIME" settle ""; } >"$WORK/replace.log" 2>&1 &
}

# do_finish ends the load, and exports while the recorders read back.
do_finish() {
	xargs kill <"$WORK/pids"
	[[ $ME == 1 ]] || return 0
	awk "BEGIN { printf \"%.3f\", $EPOCHREALTIME - $skew }" >"$WORK/export.began"
	"$KIT/verdict" export -o "$WORK/export" >"$WORK/export.log" 2>&1 &
}

# log_fault FROM FAULT NODES [TO] logs a fault that has just ended. Nodes are numbers, parted by commas.
log_fault() {
	awk -v format='{"at_s": %.6f, "until_s": %.6f, "do": "%s", "nodes": [%s], "to": [%s]}\n' \
		"BEGIN { printf format, $1 - $skew, $EPOCHREALTIME + $skew, \"$2\", \"$3\", \"${4:-}\" }" >>"$WORK/faults"
}

# The faults that an action amounts to. Every table is damaged at once, so the node is sure to find it.
declare -A faults=([start]=start [boot]="reboot start" [kill]=kill [term]=stop [pause]=pause [resume]=resume
	[restore]=restore [wipe]=wipe [corrupt]=wipe [fill]=fill-disk [free]=mend-disk)

logged() {
	local from=$EPOCHREALTIME fault
	"do_$1" || echo "$1 failed on $ME" >&2
	for fault in ${faults[$1]:-}; do log_fault "$from" "$fault" "$(tr a-f 0-5 <<<"$ME")"; done
}

act() {
	case $ME,$2 in
	[1-4],r) "do_$1" ;;
	[a-f],*"$ME"*) if [[ $1 == join ]]; then do_join; else logged "$1"; fi ;;
	esac
}

play() {
	local second action machines wait
	while read -r -u 5 second action machines _; do
		wait=$(awk "BEGIN { wait = $1 + $second - $EPOCHREALTIME; print (wait > 0 ? wait : 0) }")
		sleep "$wait"
		act "$action" "$machines"
	done 5< <(awk -v from="${2:-0}" -v until="${3:-9999}" -v me="${ME/[1-4]/r}" \
		'/^[0-9]/ && $2 ~ /^[a-z]/ && $3 ~ me && $1 >= from && $1 < until' "$KIT/schedule")
}

if [[ $1 == play ]]; then play "${@:2}"; else act "$@"; fi
