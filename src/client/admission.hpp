// Opening a worker: finding its agent, taking its name and being given an incarnation.
#pragma once

#include "client/directory.hpp"
#include "client/mapped_view.hpp"
#include "client/readiness.hpp"
#include "os/lock.hpp"

namespace hearsay {

// What a worker holds of its machine's run folder, besides the view.
struct Seat {
  os::LockFile lock;
  os::Mapping memory;
  Mailbox mailbox;
  const Latch<Permit>* permit;
  os::Bell agent_bell;
  Readiness readiness;
};

// The permit answers this process's request: an `Endpoint` can be made.
struct Admission {
  MappedView view;
  Seat seat;
  std::unique_ptr<Directory> directory;
};

// Fails as `Worker::open` does.
Result<Admission> admit(const WorkerOptions& options, Role role);

// Does only what `join` adds to that, and returns the public id.
Result<WorkerId> join_ahead(const WorkerOptions& options);

// `Worker::open`, for the commands and the C API. Such a worker never prints.
Result<std::unique_ptr<Worker>> open_in_role(const WorkerOptions& options, Role role);
// The agent of an open worker, through the worker's own mapping of the view.
Result<LocalAgent> agent_of(Worker& worker);

}  // namespace hearsay
