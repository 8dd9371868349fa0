// The rules of PROMISES.md, and the violations found of them.
#pragma once

#include <fmt/format.h>

#include <array>
#include <string>
#include <vector>

#include "record/entries.hpp"

#define HEARSAY_CHAOS_RULES(X)   \
  X(event_was_reached)           \
  X(holder_knew)                 \
  X(reader_read)                 \
  X(freshest_leaves_out)         \
  X(freshest_names_the_living)   \
  X(freshest_lacks_nothing)      \
  X(answers_are_well_formed)     \
  X(presence_names_the_newest)   \
  X(row_has_its_age)             \
  X(rows_keep_up)                \
  X(knowledge_arrives)           \
  X(knowledge_never_falls)       \
  X(row_is_inherited)            \
  X(events_rise)                 \
  X(incarnations_rise)           \
  X(ids_count_from_one)          \
  X(payload_intact)              \
  X(received_was_sent)           \
  X(once_and_in_order)           \
  X(one_outcome)                 \
  X(delivered_was_confirmed)     \
  X(not_delivered_never_was)     \
  X(unknown_only_if_read)        \
  X(unknown_needs_an_end)        \
  X(rejection_spares_others)     \
  X(failure_waits_its_time)      \
  X(backlog_is_kept)             \
  X(never_lost_in_silence)       \
  X(failure_is_told_again)       \
  X(flush_tells_the_truth)       \
  X(close_tells_the_truth)       \
  X(expired_is_not_received)     \
  X(expiry_keeps_taking_sends)   \
  X(purged_is_not_received)      \
  X(request_is_taken_once)       \
  X(request_ends_truly)          \
  X(calm_means_answered)         \
  X(wait_is_not_understated)     \
  X(memory_bound)                \
  X(no_crash)                    \
  X(silent_lists_the_silent)     \
  X(silent_spares_the_living)    \
  X(silent_is_usable)            \
  X(old_state_is_listed)         \
  X(new_state_is_not_listed)     \
  X(keeper_held)                 \
  X(keeper_has_its_age)          \
  X(keepers_keep_up)             \
  X(fetched_was_published)       \
  X(fetch_is_the_newest)         \
  X(saved_state_is_never_denied) \
  X(saved_state_is_resumed)      \
  X(saving_goes_on)              \
  X(copied_state_survives)       \
  X(never_times_out_early)       \
  X(idle_channel_has_room)       \
  X(calm_means_delivered)        \
  X(healthy_channels_move)       \
  X(clocks_were_measured)        \
  X(progress)

namespace hearsay::chaos {

#define HEARSAY_ENUMERATOR(rule) rule,
enum class Rule : std::uint8_t { HEARSAY_CHAOS_RULES(HEARSAY_ENUMERATOR) };
#undef HEARSAY_ENUMERATOR

#define HEARSAY_NAME(rule) std::string_view(#rule),
inline constexpr std::array kRuleNames{HEARSAY_CHAOS_RULES(HEARSAY_NAME)};
#undef HEARSAY_NAME

struct Tally {
  Word checked = 0;
  Word violated = 0;
  std::vector<std::string> examples;
};

class Findings {
 public:
  static constexpr std::size_t kExamples = 5;

  // Counts one check of `rule`. The text is built only for the first few violations.
  template <class... Args>
  void expect(bool holds, Rule rule, fmt::format_string<const Args&...> text, const Args&... args) {
    Tally& tally = tallies[static_cast<std::size_t>(rule)];
    ++tally.checked;
    if (holds) return;
    ++tally.violated;
    if (tally.examples.size() < kExamples) tally.examples.push_back(fmt::format(text, args...));
  }

  void add(const Findings& other) {
    for (std::size_t rule = 0; rule < tallies.size(); ++rule) {
      Tally& tally = tallies[rule];
      tally.checked += other.tallies[rule].checked;
      tally.violated += other.tallies[rule].violated;
      for (const std::string& example : other.tallies[rule].examples) {
        if (tally.examples.size() < kExamples) tally.examples.push_back(example);
      }
    }
  }

  [[nodiscard]] std::vector<Rule> violated() const {
    std::vector<Rule> rules;
    for (std::size_t rule = 0; rule < tallies.size(); ++rule) {
      if (tallies[rule].violated != 0) rules.push_back(static_cast<Rule>(rule));
    }
    return rules;
  }

  std::array<Tally, kRuleNames.size()> tallies;
};

}  // namespace hearsay::chaos

template <>
struct fmt::formatter<hearsay::Stamp> : fmt::formatter<std::string_view> {
  auto format(const hearsay::Stamp& stamp, format_context& context) const {
    return fmt::format_to(context.out(), "{}:{}", stamp.incarnation, stamp.event);
  }
};

template <>
struct fmt::formatter<hearsay::chaos::Position> : fmt::formatter<std::string_view> {
  auto format(const hearsay::chaos::Position& position, format_context& context) const {
    return fmt::format_to(context.out(), "{}#{}", position.incarnation, position.number);
  }
};
