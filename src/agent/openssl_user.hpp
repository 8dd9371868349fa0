// OpenSSL 3 frees its locks and tables when the program exits, whatever other threads are doing.
#pragma once

#include <functional>

namespace hearsay::agent {

// Tells OpenSSL not to do that. It is too late if the program has used OpenSSL already, so while
// this exists, `stop` is called before anything is freed. It must end all use by other threads.
class OpensslUser {
 public:
  explicit OpensslUser(std::function<void()> stop);
  OpensslUser(const OpensslUser&) = delete;
  OpensslUser& operator=(const OpensslUser&) = delete;
  ~OpensslUser();

 private:
  static void stop_all();

  std::function<void()> stop_;
};

}  // namespace hearsay::agent
