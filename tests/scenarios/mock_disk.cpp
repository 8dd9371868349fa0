// An fdatasync to preload. It hangs while the file $MOCK_DISK_HANGS exists, and shows that it does
// by making that file's name with ".waiting" added.
#include <sys/syscall.h>
#include <unistd.h>

#include <chrono>
#include <filesystem>
#include <fstream>
#include <thread>

extern "C" int fdatasync(int descriptor) {
  const char* flag = std::getenv("MOCK_DISK_HANGS");
  while (flag != nullptr && std::filesystem::exists(flag)) {
    std::ofstream(std::string(flag) + ".waiting").close();
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
  }
  return static_cast<int>(syscall(SYS_fdatasync, descriptor));
}
