package release

// Name is the release that this source is, or leads up to.
const Name = "0.5.0"
