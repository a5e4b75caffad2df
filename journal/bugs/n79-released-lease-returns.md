# N79: a released lease came back at a plain restart

**Found by** the core tester (a model).

**How it showed.** A phone reconnected by DISCOVER at another router, and later released its lease. The first granter restarted, and published the lease as running.

**Cause.** The DISCOVER drew a new nonce, and the disk noted only endings with a name that it had. In the table the ending superseded the older record by outlasting it by 30 s, but
the disk's copy had gained all the time since its last write.

**Fix.** A disk notes an ending against every record of its own that the ending supersedes. [Deadlines](k3-dead-lease-from-a-disk.md) alone were not enough, since their margin of 3 s can
take a record back inside the 30 s.

**Cost.** One more small write on those disks.

**Tests.** `Releases.ALeaseStaysReleasedWhenItsFirstGranterStartsAgainAlone` and `Store.AReleaseAlsoEndsWhatThePhoneLeftBehindByADiscover`.
