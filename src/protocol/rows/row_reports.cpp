#include "protocol/rows/row_reports.hpp"

#include <xxhash.h>

#include "protocol/holders/cue.hpp"

namespace hearsay {
namespace {

using Form = RowReport::Form;

bool has_row(Form form) { return form == Form::row || form == Form::landmark; }

}  // namespace

void RowReports::start_head(Form form, std::span<const RowOwner> owners) {
  head_.clear();
  put_report_head(context_, head_, ++sequence_, form, owners);
}

// Each link has its own reference row, so the row may be written anew for each. Returns the least
// size.
std::size_t RowReports::pass_on(Form form, MachineId origin, Bytes head, const Row* row,
                                const Link* from) {
  std::size_t least = 0;
  const Audience audience = form == Form::preview ? Audience::rows : Audience::all;
  subscriptions_.for_each_subscriber(audience, origin, from, [&](Link& link) {
    const std::size_t size = put_record(link.control, Record::row_report, [&] {
      link.control.append(head);
      if (row != nullptr) link.report_writer.write_row(*row, link.control);
    });
    context_.count_knowledge(&Metrics::other_row_bytes, size);
    least = least == 0 ? size : std::min(least, size);
  });
  return least;
}

bool RowReports::spend(Form form, std::size_t bytes) {
  return form == Form::landmark ? allowance_.spend_on_landmark(bytes)
                                : allowance_.spend_on_row(bytes);
}

void RowReports::store(Form form, std::span<const RowOwner> owners, std::uint64_t landmark,
                       const Row* row) {
  if (form >= Form::landmark) return matrix_.store_landmark(owners, landmark, *row);
  matrix_.store(owners, row);
}

double RowReports::publish(RowReport report) {
  start_head(report.form, report.owners);
  if (report.form == Form::landmark) {
    const std::array unique{context_.identity.epoch, context_.identity.run, context_.identity.copy,
                            std::uint64_t{context_.self}, sequence_};
    report.landmark = XXH3_64bits(unique.data(), sizeof unique) | 1;
    landmarks_.add(report.landmark, report.owners.front().worker, report.row);
  }
  if (report.landmark != 0) head_.fixed(report.landmark);
  const Row* row = has_row(report.form) ? report.row.get() : nullptr;
  const std::size_t size = pass_on(report.form, context_.self, head_.bytes(), row, nullptr);
  if (row != nullptr) spend(report.form, size);
  store(report.form, report.owners, report.landmark, report.row.get());
  return allowance_.cost(size);
}

void RowReports::publish_inventory(std::span<const RowOwner> owners) {
  start_head(Form::inventory, owners);
  pass_on(Form::inventory, context_.self, head_.bytes(), nullptr, nullptr);
  take_versions(owners);
}

void RowReports::take_version(const RowOwner& owner, Time ask_at) {
  if (!matrix_.renew(owner) && matrix_.is_wanted(owner))
    missed_[owner.worker] = {{owner.incarnation, owner.version}, ask_at};
}

void RowReports::take_versions(std::span<const RowOwner> owners) {
  for (const RowOwner& owner : owners) take_version(owner, context_.now);
}

std::optional<WorkerId> RowReports::take_missed() {
  for (std::size_t left = missed_.size(); left != 0; --left) {
    const auto next = missed_.upper_bound(last_missed_);
    const auto [worker, wanted] = *(next != missed_.end() ? next : missed_.begin());
    last_missed_ = worker;
    if (context_.now < wanted.ask_at) continue;
    missed_.erase(worker);
    const RowOwner& held = matrix_.owner(worker);
    if (Version{held.incarnation, held.version} < wanted.version) return worker;
  }
  return std::nullopt;
}

// One relay's loss must not make hundreds of machines ask for thousands of rows, since busy workers
// soon pass the next landmark. So they are asked for only once they are old, or if no next one
// comes.
void RowReports::miss_landmark(std::uint64_t name) {
  const Time gap = context_.tuning.answers.report_gap_for_all;
  auto missed = std::ranges::find(missed_landmarks_, name, &std::pair<std::uint64_t, Time>::first);
  if (missed == missed_landmarks_.end()) {
    missed =
        std::ranges::min_element(missed_landmarks_, {}, &std::pair<std::uint64_t, Time>::second);
    *missed = {name, context_.now};
  }
  if (!has_previews(context_) || context_.now - missed->second >= gap / 2)
    return take_versions(owners_);
  for (const RowOwner& owner : owners_) {
    const Time held_as_of = matrix_.owner(owner.worker).as_of;
    const bool can_wait = owner.as_of - held_as_of < gap * 3 / 2;
    take_version(owner, can_wait ? held_as_of + context_.tuning.answers.missed_row_age : 0);
  }
}

void RowReports::take_report(Form form, std::uint64_t landmark, const Row* row) {
  if (form == Form::inventory || owners_.empty()) return take_versions(owners_);
  if (form == Form::landmark)
    landmarks_.add(landmark, owners_.front().worker, std::make_shared<const Row>(*row));
  if (form >= Form::passed_landmark) {
    const Landmark* known = landmarks_.find(landmark);
    if (known == nullptr) return miss_landmark(landmark);
    row = known->row.get();
  }
  store(form, owners_, landmark, row);
}

bool RowReports::is_new(MachineId machine, const Edition& edition) {
  if (machine == context_.self || edition <= entry_for(newest_, machine)) return false;
  newest_[machine] = edition;
  return true;
}

void RowReports::on_report(Link& link, Reader& in) {
  const Bytes whole = in.rest();
  const MachineId machine = take_machine(in);
  const Edition edition = Edition::take(in);
  const Time written_at =
      std::min(clocks_.here(machine, edition.epoch, take_clock(in)), context_.now);
  const auto form = static_cast<Form>(in.byte());
  // A later version's form is only passed on.
  if (form > Form::preview) {
    if (in.ok() && is_new(machine, edition)) pass_on(form, machine, whole, nullptr, &link);
    return;
  }
  take_owners(context_, in, edition, written_at, owners_);
  const auto landmark = form >= Form::landmark ? in.fixed<std::uint64_t>() : 0;
  // 0 stands for no name.
  if (form >= Form::landmark && landmark == 0) in.fail();
  const Bytes head = has_row(form) ? whole.first(whole.size() - in.rest().size()) : whole;
  // Every row is read, new or not, since the next is a difference from it.
  const Row* row = has_row(form) ? take_row(context_, link.report_reader, in) : nullptr;
  if (has_row(form) && row == nullptr) return;
  if (!in.ok() || !is_new(machine, edition)) return;

  const bool may_pass = row == nullptr || spend(form, whole.size());
  if (form != Form::preview || subscriptions_.is_asked(Audience::rows))
    take_report(form, landmark, row);
  if (may_pass) pass_on(form, machine, head, row, &link);
}

}  // namespace hearsay
