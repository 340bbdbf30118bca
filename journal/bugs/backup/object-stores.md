# Directory markers, versions and temporary credentials of a store

**Found by** an independent review of the external services.

**Symptom.** A key `manifests/` made a backup unreadable. A versioned bucket never shrank. `AWS_SESSION_TOKEN` was dropped. An NFS `.snapshot` directory failed each pruning.

**Cause.** The stores assumed that nothing else adds to them, and that a deletion frees an object.

**Fix.** Listings skip markers and hidden directories. A deletion in a versioned bucket also removes the versions, the delete markers last, so a refusal leaves the object hidden. The token is passed on.

**Cost.** At least three more requests for each deletion in a versioned bucket. 0.5.0 cannot read a `backup.toml` with a session token.

**Tests.** `TestBucketTakesTemporaryCredentialsAndListsNoDirectoryMarker`, `TestVersionedBucketKeepsNoVersionOfADeletedObject`, `TestDirectoryListsNoSnapshotOfItsFileSystem`.
