# A file that hostapd had not read closed its radio

**Found by** two testers (models), with Debian's hostapd.

**How it showed.** Every station was thrown off until hostapd was restarted, though it kept them apart. A spare copy of its file without `ap_isolate=1` was enough. So were a comment after the value, a moment in which the file was missing, and `hostapd -i`.

**Cause.** Every file in `hostapd_files` was read again each 30 s, any of them could refuse the radio, and a refusal was never lifted. The value was compared as text.

**Fix.** A hostapd is judged once for each time that it reads its file, by the file on its command line, with the value read as `atoi` reads it. Only where no command line names the interface, as on OpenWrt, do all of `hostapd_files` count. A refusal for want of any file ends when there is one.

hostapd sends no event for a reload, and judging only at attachment would have missed a reload that drops the line. These signs of one were weighed:

| Sign | Why not, or why |
|---|---|
| The file's date | OpenWrt rewrites the file under a running hostapd, and an edit is no reload. |
| All stations leave | A radio may have none. |
| `SET config_id`, read back | hostapd 2.10 lacks it, and later ones decide by it what a reload restarts. |
| An entry in the list of denied stations | Chosen. A reload clears it, it denies nobody, and the next daemon finds it. |

A third tester (a model) found that the first fix took `hostapd_cli -i wlan0 -a SCRIPT` for hostapd, and its script for the file. The name must now be exact. It also found that an operator who saved the list of denied stations passed a verdict on to the next hostapd, and that a refusal ended with the daemon. The entry now depends on when the socket was made, and either verdict binds the next daemon. A saved entry still hides a reload of the same hostapd.

**Cost.** One more command each 30 s, and an entry that `--clean` leaves in hostapd until its next reload. A reload is noticed within 30 s. A hostapd older than 2.7 has no such list, and is judged at each attachment.

**Tests.** `Judging`, `HostapdFiles` and `test_a_radio_is_judged_by_the_file_that_hostapd_has_read`.
