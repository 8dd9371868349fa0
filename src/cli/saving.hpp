// What the commands about published state and logs have in common.
#pragma once

#include "base/error.hpp"
#include "cli/confirmation.hpp"
#include "cli/failure.hpp"

namespace hearsay::cli {

// Other machines pull a log only once it is committed, so the wait for them grows with its size.
inline std::optional<Duration> time_to_save(std::size_t bytes, std::optional<Duration> timeout) {
  constexpr std::size_t kBytesInOneTimeout = 32 << 20;
  const auto steps = static_cast<Duration::rep>(1 + bytes / kBytesInOneTimeout);
  return timeout && *timeout < Duration::max() / 2 / steps ? *timeout * steps : timeout;
}

// `ask` takes the worker's id. A name that has retired may have joined again, unknown to the agent.
template <class Ask>
std::invoke_result_t<Ask, WorkerId> ask_by_name(Names& names, const std::string& name,
                                                Deadline deadline, Ask ask) {
  for (;;) {
    const WorkerEntry* worker = names.fleet().worker(name);
    if (worker != nullptr && !worker->retired) {
      auto answer = ask(worker->id);
      if (answer || answer.error().code != Errc::unknown_worker || Clock::now() >= deadline)
        return answer;
    }
    if (const std::string doubt = confirm(names, deadline).doubt; !doubt.empty())
      return fail(Errc::out_of_reach, "no such worker is known here, but " + doubt);
    active_worker(names.fleet(), name);
  }
}

// `must`, for an answer about that worker's state.
template <class T>
T must_find(const std::string& worker, Result<T> answer) {
  if (answer) return std::move(*answer);
  const Error& error = answer.error();
  if (error.code != Errc::empty && error.code != Errc::out_of_reach) throw Failure(error);
  throw Failure(error.code == Errc::empty ? Exit::no : Exit::no_view,
                worker + ": " + error.message());
}

}  // namespace hearsay::cli
