# shellcheck shell=sh
# sysupgrade reads this file. Its archive must fit in memory and beside the new image, so it gets no bundle, no
# update's program and no copy of the table. The settings in use stay, and the daemon fetches the rest again.
tidemesh_leave_out_bulk() {
	sed -i -E '\,^/etc/tidemesh/state/(table(\.new)?$|update/(bundle$|proven$|current/tidemeshd$|(given|next|trial|previous)/)),d' "$1"
}

sysupgrade_init_conffiles="$sysupgrade_init_conffiles tidemesh_leave_out_bulk"
