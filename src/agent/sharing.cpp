#include "agent/sharing.hpp"

#include <acl/libacl.h>
#include <fmt/core.h>
#include <sys/acl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <memory>

#include "os/accounts.hpp"
#include "os/descriptor.hpp"

namespace hearsay::agent {
namespace {

Result<std::optional<gid_t>> optional_group(const std::string& name) {
  if (name.empty()) return std::nullopt;
  return os::group_id(name);
}

}  // namespace

Result<Sharing> Sharing::of(const Access& access) {
  if (access.agent_user.empty()) return Sharing();
  const auto user = os::user_id(access.agent_user);
  if (!user) return fail(user.error());
  if (*user != geteuid()) {
    return fail(Errc::bad_config,
                fmt::format("the fleet file's agent_user is {}, but this agent runs as user {}",
                            access.agent_user, geteuid()));
  }
  const auto workers = optional_group(access.worker_group);
  if (!workers) return fail(workers.error());
  const auto observers = optional_group(access.observer_group);
  if (!observers) return fail(observers.error());
  Sharing sharing;
  sharing.workers_ = *workers;
  if (*observers != *workers) sharing.observers_ = *observers;
  return sharing;
}

Result<> Sharing::allow(const std::filesystem::path& path, const Rights& rights) const {
  std::string text = fmt::format("u::{},g::---,o::---", rights.owner);
  if (workers_) text += fmt::format(",g:{}:{}", *workers_, rights.workers);
  if (observers_) text += fmt::format(",g:{}:{}", *observers_, rights.observers);
  const bool is_shared = workers_ || observers_;
  if (is_shared) text += fmt::format(",m::{}", rights.workers);
  using List = std::unique_ptr<std::remove_pointer_t<acl_t>, int (*)(void*)>;
  const List wanted(acl_from_text(text.c_str()), acl_free);
  // Setting a list waits for the file's lock, which anyone who may write the file can hold.
  const List present(acl_get_file(path.c_str(), ACL_TYPE_ACCESS), acl_free);
  if (wanted && present && acl_cmp(wanted.get(), present.get()) == 0) return {};
  if (wanted && acl_set_file(path.c_str(), ACL_TYPE_ACCESS, wanted.get()) == 0) return {};
  // Where there are no such lists, the files are as private as they were made.
  if (!is_shared && errno == ENOTSUP) return {};
  return os::refused("set the access control list of", path.native());
}

Result<> Sharing::apply(const os::RunFolder& folder, const std::filesystem::path& file) const {
  // Whoever can lock or write one of these can keep the next agent from starting.
  if (file == folder.agent_lock() || file == folder.standby_lock() ||
      file == folder.state_folder_note())
    return allow(file, {"rw-", "---", "---"});
  if (file == folder.view() || file == folder.setup() ||
      file.extension() == os::RunFolder::kNamesExtension)
    return allow(file, {"rw-", "r--", "r--"});
  return allow(file, {"rw-", "rw-", "---"});
}

Result<> Sharing::apply(const os::RunFolder& folder) const {
  std::error_code error;
  for (std::filesystem::directory_iterator entry(folder.path, error), end; entry != end;
       entry.increment(error)) {
    if (!entry->is_regular_file(error) && !entry->is_fifo(error)) continue;
    if (Result<> done = apply(folder, entry->path()); !done) return done;
  }
  // `run_dir` itself is closed if the agent made it. One that others can enter is left as it is.
  const std::filesystem::path parent = folder.path.parent_path();
  struct stat status {};
  if ((workers_ || observers_) && stat(parent.c_str(), &status) == 0 &&
      status.st_uid == geteuid() && (status.st_mode & S_IXOTH) == 0) {
    if (Result<> done = allow(parent, {"rwx", "r-x", "r-x"}); !done) return done;
  }
  return allow(folder.path, {"rwx", "--x", "--x"});
}

}  // namespace hearsay::agent
