package control

// CommitInventoryProcedure skips the validation, which the inventory of a testCluster would fail.
var CommitInventoryProcedure = commitInventoryProcedure
