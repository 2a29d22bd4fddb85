# Stands in for the machines that the runbooks speak of. A depot is a folder under
# $DEPOTS and an address under $SUBNET; its service is a real process.

address() {
	local names=(oslo bergen tromso bodo vardo ada bea cora) i
	for i in "${!names[@]}"; do [ "${names[i]}" != "$1" ] || echo "$SUBNET.$((i + 2))"; done
}

# rooted moves the package's paths into the present depot's folder.
rooted() { sed -E "s#/(etc|var/lib)/tideline#$DEPOTS/$HOST&#g"; }

ssh() (
	export HOST=${1#root@}
	shift
	unset TIDELINE_TOKEN TIDELINE_CA TIDELINE_URL
	mkdir -p "$DEPOTS/$HOST" && cd "$DEPOTS/$HOST" && bash -ec "$(rooted <<<"$*")"
)

scp() {
	local to=${*: -1} file host
	host=${to%%:*}
	for file in "${@:1:$#-1}"; do
		HOST=${host#root@} rooted <"$file" | ssh "$host" "cat > ${to#*:}${file##*/}"
	done
}

apt-get() { [ -f "${*: -1}" ] && mkdir -p etc/tideline var/lib/tideline; }
chown() { :; }
runuser() { "${@:4}"; }

systemctl() {
	case $1 in
	start | enable)
		local command
		command=$(sed -n 's#^ExecStart=/usr/bin/##p' "$UNIT" | rooted)
		$command --listen "$HOST:$PEER_PORT" --api "$HOST:$API_PORT" </dev/null >>log 2>&1 &
		echo $! >pid
		;;
	stop | disable) end_service TERM ;;
	kill) end_service KILL ;;
	restart) end_service TERM && systemctl start ;;
	reload) kill -HUP "$(cat pid)" ;;
	*) return 1 ;;
	esac
}

# end_service returns once the process has let go of its folder.
end_service() {
	[ ! -f pid ] || { kill "-$1" "$(cat pid)" && rm pid && flock var/lib/tideline/data true; }
}

curl() { command curl --fail-with-body --silent --show-error "$@"; }

export -f address rooted ssh scp apt-get chown runuser systemctl end_service

# The rest is for the runbooks' hidden steps.

# freeze makes depots fall silent, as behind a cut link.
freeze() { local name; for name; do kill -STOP "$(cat "$DEPOTS/$(address "$name")/pid")"; done; }
thaw() { local name; for name; do kill -CONT "$(cat "$DEPOTS/$(address "$name")/pid")"; done; }

# eventually repeats a command until it succeeds, or the test's patience ends.
eventually() {
	local -
	set +x
	until "$@" >/dev/null 2>&1; do sleep 0.1; done
}

# exits CODE COMMAND...
exits() {
	local got=0
	"${@:2}" || got=$?
	[ "$got" = "$1" ]
}

# expect VALUES FILTER TIDELINE-ARGUMENTS...
expect() {
	local got
	got=$(tideline "${@:3}" --json | jq -c "$2" | paste -sd ' ') && [ "$got" = "$1" ]
}

agree() {
	local name views
	views=$(for name; do tideline digest --json --url "https://$(address "$name"):$API_PORT" || exit; done) &&
		[ "$(sort -u <<<"$views" | jq .stale)" = false ]
}

converge() { eventually agree "$@"; }
