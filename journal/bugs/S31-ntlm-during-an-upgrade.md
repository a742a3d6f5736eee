# S31: examined again

[S30-S31-W69-examined-again.md](S30-S31-W69-examined-again.md) has the argument that this is no bug.
