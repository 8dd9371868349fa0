#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <algorithm>
#include <thread>

#include "fleet/address.hpp"
#include "fleet/files.hpp"
#include "fleet/keys.hpp"
#include "fleet/settings.hpp"
#include "fleet/units.hpp"
#include "sample.hpp"

namespace hearsay::test {
namespace {

using namespace std::chrono_literals;

TEST(Units, ReadWhatPeopleWrite) {
  EXPECT_EQ(parse_size("32 MiB"), 32U << 20);
  EXPECT_EQ(parse_size(" 1.5kb "), 1500U);
  EXPECT_EQ(parse_duration("100ms"), 100ms);
  EXPECT_EQ(parse_duration("0.3 s"), 300ms);
  EXPECT_EQ(parse_duration("0"), 0s);
  for (const auto* bad : {"", "5", "s", "-1 s", "1,5 s", "1.2.3 s", "1 m", "9999999999 h"}) {
    EXPECT_TRUE(fails_with(parse_duration(bad), "is not a duration")) << bad;
  }
  EXPECT_EQ(format_size(8ULL << 30), "8 GiB");
  EXPECT_EQ(format_duration(1500ms), "1500 ms");
}

TEST(Addresses, HaveOneSpelling) {
  EXPECT_EQ(parse_address(" Db-1.Example:80 "), (Address{"db-1.example", 80, false}));
  EXPECT_EQ(parse_address("10.0.0.1:65535"), (Address{"10.0.0.1", 65535, true}));
  EXPECT_EQ(must(parse_address("[0:0::1]:80")).to_string(), "[::1]:80");
  EXPECT_EQ(must(parse_address("::1", 7)).to_string(), "[::1]:7");
  EXPECT_EQ(must(parse_address("[::1]", 7)).to_string(), "[::1]:7");
  EXPECT_EQ(must(parse_address("host", 7)).to_string(), "host:7");
  for (const auto* bad : {"", ":80", "host", "host:", "host:0", "host:65536", "host:http", "::1:80",
                          "[::1]", "[host]:80", "[]:80", "10.0.0.256:80", "010.0.0.1:80", "10.1:80",
                          "a b:80", "a..b:80", "tcp://host:80"}) {
    EXPECT_TRUE(fails_with(parse_address(bad), "is not a valid address")) << bad;
  }
}

class KeyFile : public testing::Test {
 protected:
  Result<std::vector<Key>> load(const std::string& text) {
    must(write_config(file, text, Readers::owner));
    return load_keys(file);
  }

  TempFolder folder;
  std::filesystem::path file = folder.path() / "key";
};

TEST_F(KeyFile, RoundTripsInOrderAndMustBePrivate) {
  const std::vector<Key> keys{must(random_key()), must(random_key())};
  must(save_keys(file, keys));
  EXPECT_EQ(must(load_keys(file)), keys);
  for (const unsigned mode : {0620, 0610, 0604, 0602, 0644}) {
    std::filesystem::permissions(file, std::filesystem::perms{mode});
    EXPECT_TRUE(fails_with(load_keys(file), "chmod 600")) << mode;
  }
  if (geteuid() == 0) {
    ASSERT_EQ(chown(file.c_str(), 1, 1), 0);
  }
  std::filesystem::permissions(file, std::filesystem::perms{0640});
  EXPECT_TRUE(fails_with(load_keys(file), "chmod 600"));
}

TEST_F(KeyFile, ThatRootOwnsMayBeReadByItsGroupAndStaysSo) {
  if (geteuid() != 0) GTEST_SKIP() << "only root can make such a file";
  const std::vector keys{must(random_key())};
  must(save_keys(file, keys));
  ASSERT_EQ(chown(file.c_str(), 0, 2000), 0);
  std::filesystem::permissions(file, std::filesystem::perms{0440});
  must(save_keys(file, keys));
  EXPECT_EQ(must(load_keys(file)), keys);
  struct stat status {};
  ASSERT_EQ(stat(file.c_str(), &status), 0);
  EXPECT_EQ(status.st_gid, 2000U);
  EXPECT_EQ(status.st_mode & 0777, 0440U);
}

// The systemd unit's filter refuses it, and the incarnation record is replaced in the same way.
TEST_F(KeyFile, IsReplacedWithoutFchown) {
  const std::vector keys{must(random_key())};
  must(save_keys(file, keys));
  std::array<sock_filter, 4> rules{{
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_fchown, 0, 1),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EPERM),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
  }};
  const sock_fprog filter{rules.size(), rules.data()};
  // A filter applies to the thread that installs it.
  std::thread([&] {
    ASSERT_EQ(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), 0);
    ASSERT_EQ(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter), 0);
    EXPECT_TRUE(save_keys(file, keys));
    EXPECT_TRUE(write_config_like(file, file, "as an agent writes its names"));
  }).join();
}

TEST_F(KeyFile, IgnoresWindowsTextAndComments) {
  Key key{};
  key.fill(0xaa);
  EXPECT_EQ(must(load("\xEF\xBB\xBF# new\r\n\r\n " + std::string(64, 'A') + " \r\n")),
            std::vector{key});
}

TEST_F(KeyFile, NamesMistakesWithoutShowingKeys) {
  const std::string key = std::string(64, 'a') + '\n';
  EXPECT_TRUE(fails_with(load(""), "holds no key"));
  EXPECT_TRUE(fails_with(load(key + key), "key:2: this key is listed twice"));
  EXPECT_EQ(load(key + 'a' + key).error().detail,
            file.string() + ":2: a key must be 64 hexadecimal digits");
  EXPECT_TRUE(fails_with(load(replaced(key, "a", "g")), "key:1: a key must be"));
}

TEST(AgentCpu, IsAWholePercentageOfOneCore) {
  const SettingField& field =
      *std::ranges::find(setting_fields(), "agent_cpu", &SettingField::name);
  Settings settings;
  EXPECT_EQ(field.get(settings), "");
  ASSERT_TRUE(field.set(settings, "20 %"));
  for (const char* text : {"", "%", "20", "0%", "101%", "-5%", "0.5%"})
    EXPECT_TRUE(fails_with(field.set(settings, text), "1% to 100%")) << text;
  EXPECT_EQ(field.get(settings), "20%");
}

}  // namespace
}  // namespace hearsay::test
