# A lease that had ended came back from a disk

**Found by** the table's tester and the operator's tester (both models), on real daemons. In each case the dead lease took the address of a phone that was using it.

## From its witness

**Cause.** The message to a witness left out the lease's length, so its copy seemed to have been granted at its end. The DECLINE of a later claim therefore did not end it, and the witness published it at its next start.

**Fix.** The message ends with the length. Where a granter of 0.5.0 sends none, the time left stands for it. A length of 0 in a file is read as the configured one.

## From a backup

**Cause.** A restore merged a backup's records before it dated them. The running record took over the backup's remaining time, counted from the restore, and the next write saved that as its deadline.

**Fix.** A file's records are dated first. A lifetime from another era lengthens no lease, and takes no deadline away.

**Tests.** `Fields.*` sends random records by every path, and stops compiling when a claim gains a field.

**Cost.** Two bytes in each message to a witness.
