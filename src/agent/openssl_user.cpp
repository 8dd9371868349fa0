#include "agent/openssl_user.hpp"

#include <dlfcn.h>
#include <openssl/crypto.h>
#include <pthread.h>

#include <memory>
#include <mutex>
#include <vector>

namespace hearsay::agent {
namespace {

struct OpensslUsers {
  std::mutex mutex;
  std::vector<const OpensslUser*> all;
};

// Never destroyed, since it is used during the exit.
OpensslUsers& openssl_users() {
  static auto* const users = new OpensslUsers;
  return *users;
}

}  // namespace

OpensslUser::OpensslUser(std::function<void()> stop) : stop_(std::move(stop)) {
  OpensslUsers& users = openssl_users();
  static std::once_flag once;
  std::call_once(once, [] {
    // A failure here shows again when the first context is made.
    OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);
#if OPENSSL_VERSION_MAJOR < 4
    OPENSSL_atexit(stop_all);
#endif
    // That cannot be taken back, so a plugin with this code must never be unloaded.
    if (Dl_info own; dladdr(reinterpret_cast<void*>(stop_all), &own) != 0)
      dlopen(own.dli_fname, RTLD_LAZY | RTLD_NOLOAD | RTLD_NODELETE);
    // A child has none of the threads, and so not the one that may hold the lock.
    pthread_atfork(nullptr, nullptr, [] {
      std::construct_at(&openssl_users().mutex);
      openssl_users().all.clear();
    });
  });
  const std::lock_guard lock(users.mutex);
  users.all.push_back(this);
}

OpensslUser::~OpensslUser() {
  OpensslUsers& users = openssl_users();
  const std::lock_guard lock(users.mutex);
  std::erase(users.all, this);
}

void OpensslUser::stop_all() {
  OpensslUsers& users = openssl_users();
  const std::lock_guard lock(users.mutex);
  for (const OpensslUser* user : users.all) user->stop_();
}

}  // namespace hearsay::agent
