#!/bin/bash
# One machine's part in a round of the audit. See ../README.md.
#
#   machine.sh play T0 [FROM [UNTIL]]   follow the schedule, whose second 0 is at the Unix time T0
#   machine.sh ACTION MACHINES          perform one action now, if this machine is among them
#
# ME is this machine: a to f, or 1 to 4 for a recorder. KIT is what kit.sh made. DISK is a directory
# on the disk under test, and WORK one on another disk. PATIENCE, if set, is how long a recorder waits for one node.
set -u
: "${ME:?}" "${KIT:?}" "${DISK:?}" "${WORK:?}"
. "$KIT/hosts"
store=$DISK/store
lines=() # open to the recorders, while an action is noted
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
	(
		hang_up
		"$KIT/verdict" serve --cluster "$map" --node "$ME" --data "$store" --tls "$KIT/certs" \
			--listen :7400 --peer-listen :7401 >>"$WORK/log" 2>&1 </dev/null &
		echo $! >"$WORK/pid"
	)
}

do_boot() { rm -rf /dev/shm/verdict-"$UID" && do_start; } # a reboot voids the mark
do_join() { "$KIT/verdict" node map >"$WORK/cluster.yaml" && noted start; }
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

# recorder RATE PREFIX SEED starts one process that offers load.
recorder() {
	"$KIT/audit" record -ca "$VERDICT_CA" -credential "$KIT/certs/client-audit.pem" -rate "$1" -prefix "$2" -seed "$3" \
		-patience "${PATIENCE:-10s}" a="$a:7400" b="$b:7400" c="$c:7400" d="$d:7400" e="$e:7400" f="$f:7400" >"$WORK/record.$3" 2>>"$WORK/log" &
	echo $! >>"$WORK/pids"
}

do_record() { recorder $((3000 / ${#recorders[@]})) "audit/$ME/" "$ME"; }

# do_share offers the same load from eight processes in all, for faults that keep more sockets open than one may have.
do_share() { for share in $(seq $((8 / ${#recorders[@]}))); do recorder 375 "audit/$ME/$share/" "$ME$share"; done; }

do_replace() {
	if [[ $ME == 1 ]]; then "$KIT/verdict" node replace e f="$f:7400" >"$WORK/replace.log" 2>&1 & fi
}

# do_finish ends the load, and exports while the recorder reads back.
do_finish() {
	xargs kill <"$WORK/pids"
	echo "$EPOCHREALTIME" >"$WORK/export.began"
	"$KIT/verdict" export --prefix "audit/$ME/" -o "$WORK/export" >"$WORK/export.log" 2>&1 &
}

# noted performs an action between two readings of each recorder's clock.
noted() {
	local host line
	for host in "${recorders[@]}"; do
		exec {line}<>"/dev/tcp/$host/7499"
		echo "$1 $ME # $EPOCHREALTIME" >&"$line"
		lines+=("$line")
	done
	for line in "${lines[@]}"; do read -r -u "$line"; done
	"do_$1" || echo "$1 failed on $ME" >&2
	hang_up
}

hang_up() {
	for line in "${lines[@]}"; do exec {line}>&-; done
	lines=()
}

act() {
	case $ME,$2 in
	[1-4],r) "do_$1" ;;
	[a-f],*"$ME"*) if [[ $1 == join ]]; then do_join; else noted "$1"; fi ;;
	esac
}

play() {
	local second action machines wait
	if [[ $ME == [1-4] && ${2:-0} == 0 ]]; then "$KIT/audit" notes :7499 >"$WORK/notes" & fi
	while read -r -u 5 second action machines _; do
		wait=$(awk "BEGIN { wait = $1 + $second - $EPOCHREALTIME; print (wait > 0 ? wait : 0) }")
		sleep "$wait"
		act "$action" "$machines"
	done 5< <(awk -v from="${2:-0}" -v until="${3:-9999}" -v me="${ME/[1-4]/r}" \
		'/^[0-9]/ && $2 ~ /^[a-z]/ && $3 ~ me && $1 >= from && $1 < until' "$KIT/schedule")
}

if [[ $1 == play ]]; then play "${@:2}"; else act "$@"; fi
