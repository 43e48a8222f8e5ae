# Runs `quorate lock` in a loop, and records each critical section.
# Usage: sh lock_worker.sh QUORATE ENDPOINTS LOCK TTL_SECONDS SECTION_LOG WORKER_NAME. See lockJournal in test/upgrade.
while :; do
	setpriv --pdeathsig TERM "$1" lock "$3" --endpoints "$2" --ttl "$4s" -- sh -c '
		echo "enter $1 $QUORATE_FENCING_TOKEN" >> "$0"
		sleep 0.01
		while [ -e "$0.$1" ]; do : > "$0.$1.seen"; sleep 0.1; done
		echo "exit $1 $QUORATE_FENCING_TOKEN" >> "$0"' "$5" "$6"
	sleep 0.2
done
