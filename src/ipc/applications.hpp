// How a process asks its agent to bring a worker to this machine, to change its group, or to retire
// it.
//
// It leases a place, fills in the form, and waits for the ruling. Asking twice does no harm, so a
// process that gets no ruling asks again. A lease runs out by itself, and a form is named by its
// checksum, so a process that has stopped or died can neither keep a place nor garble a name.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <hearsay/types.hpp>
#include <optional>

#include "base/time.hpp"

namespace hearsay {

template <std::size_t Size>
struct FixedText {
  FixedText() = default;
  explicit FixedText(std::string_view text) { text.copy(letters.data(), Size); }
  [[nodiscard]] std::string text() const {
    return {letters.begin(), std::ranges::find(letters, '\0')};
  }

  std::array<char, Size> letters{};
};

struct ApplicationForm {
  enum class Wish : std::uint64_t {
    join,
    take_over,
    retire,
    enter_group,
    leave_group,
    finalize,
    discard,
    hand_back,  // `group` has the name of its old machine.
    recognise,  // Only asks whether it was `worker` in the lineage that `incarnation` has.
    expect_absence,
    // These two change nothing, and are refused with `bad_config` if the answer is no.
    may_write_off,  // The machine that `group` names, with no loss of a last copy.
    may_recover     // Though the witnesses are heard. `superseded` if there are two foundings.
  };
  static constexpr Wish kLastWish = Wish::may_recover;
  static constexpr std::uint64_t kByName = ~std::uint64_t{0};

  Wish wish = Wish::join;
  FixedText<64> name;
  Incarnation incarnation = 0;  // The one that retires, or leaves its group.
  FixedText<64> group = {};     // The one to enter, also for a name that is new.
  Time began = 0;               // When the command that finalizes did. It may ask many times.
  // The id of the worker that has `incarnation`. A namesake can have the same number.
  std::uint64_t worker = kByName;
  Time until = 0;  // Of its lease, which no other form in that place has had.

  // All who may run workers can post any form. Where a wish takes more than that, its sender also
  // makes a folder of this name in the run folder, which only the agent's user and root can.
  [[nodiscard]] std::string warrant() const {
    return "warrant-" + std::to_string(static_cast<std::uint64_t>(wish)) + "-" + name.text() + "-" +
           std::to_string(until);
  }
  [[nodiscard]] std::uint64_t checksum() const {
    std::uint64_t sum = 0xcbf29ce484222325;  // FNV-1a.
    for (const std::byte byte : std::as_bytes(std::span(this, 1)))
      sum = (sum ^ std::to_integer<std::uint64_t>(byte)) * 0x100000001b3;
    return sum;
  }
};
static_assert(sizeof(ApplicationForm) == 168);

struct ApplicationPlace {
  // Client.
  std::atomic<Time> leased_until;
  ApplicationForm form;
  std::atomic<std::uint64_t> asked;  // The form's checksum.
  // Agent. The two after it are final once this is `asked`.
  std::atomic<std::uint64_t> answered;
  Errc refusal;  // 0 for none.
  FixedText<191> reason;
};
static_assert(sizeof(ApplicationPlace) == 384);

struct ApplicationBoard {
  // The agent rules within the first, if it runs.
  static constexpr Time kRulingTime = kSecond;
  static constexpr Time kLease = kRulingTime + kSecond / 2;

  std::atomic<std::uint64_t> posted;  // Clients raise it after `asked`.
  std::array<ApplicationPlace, 24> places;
};

// A client's side of one place. Times are the view's.
class Application {
 public:
  // Nothing if every place is taken. Ring the agent's bell after it.
  static std::optional<Application> post(ApplicationBoard& board, ApplicationForm form, Time now) {
    form.until = now + ApplicationBoard::kLease;
    for (ApplicationPlace& place : board.places) {
      // No honest client leases much further ahead, and a damaged lease must not stand for ever.
      Time until = place.leased_until.load();
      if ((until > now && until < now + 10 * ApplicationBoard::kLease) ||
          !place.leased_until.compare_exchange_strong(until, form.until))
        continue;
      place.form = form;
      place.asked.store(form.checksum());
      board.posted.fetch_add(1);
      return Application(place, form);
    }
    return std::nullopt;
  }

  [[nodiscard]] Time until() const { return until_; }
  // Gives the place back with the ruling, once there is one.
  [[nodiscard]] std::optional<Result<>> take_ruling() const {
    if (place_->answered.load() != checksum_) return std::nullopt;
    const Error error{place_->refusal, place_->reason.text()};
    if (Time own = until_; !place_->leased_until.compare_exchange_strong(own, 0))
      return std::nullopt;
    return error.code == Errc{} ? Result<>() : tl::unexpected(error);
  }

 private:
  Application(ApplicationPlace& place, const ApplicationForm& form)
      : place_(&place), checksum_(form.checksum()), until_(form.until) {}

  ApplicationPlace* place_;
  std::uint64_t checksum_;
  Time until_;
};

}  // namespace hearsay
