// Usage: exiting_host FLEET MACHINE [early]
// Hosts an agent from a global, and exits while it runs. With `early`, the program has used OpenSSL
// by itself before. Prints how things stand just before the destructor of that global.
#include <openssl/ssl.h>

#include <cstdio>
#include <hearsay/hearsay.hpp>

namespace {

std::unique_ptr<hearsay::Agent> agent;

void report() {
  const bool runs = !agent->wait(hearsay::Clock::now());
  const bool has_openssl = OPENSSL_init_ssl(0, nullptr) == 1;
  std::printf("%s %s OpenSSL\n", runs ? "running" : "stopped", has_openssl ? "with" : "without");
  std::fflush(stdout);
}

}  // namespace

int main(int argc, char** argv) {
  std::atexit(report);
  if (argc > 3) OPENSSL_init_ssl(0, nullptr);
  agent = hearsay::Agent::start({.fleet = argv[1], .machine = argv[2]}).value();
}
