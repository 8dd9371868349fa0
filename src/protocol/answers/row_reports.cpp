#include "protocol/answers/row_reports.hpp"

#include <xxhash.h>

namespace hearsay {
namespace {

using Form = RowReport::Form;

bool has_row(Form form) { return form == Form::row || form == Form::landmark; }

}  // namespace

void RowReports::start_head(std::uint64_t sequence, Form form) {
  head_.clear();
  head_.varint(context_.self);
  Edition::of(context_.identity, sequence).put(head_);
  head_.byte(static_cast<unsigned>(form));
}

// Each link has its own reference row, so the row may be written anew for each. Returns the least
// size.
std::size_t RowReports::pass_on(MachineId origin, Bytes head, const Row* row, const Link* from) {
  std::size_t least = 0;
  ++rows_passed_;
  subscriptions_.for_each_subscriber(origin, from, [&](Link& link) {
    const std::size_t size = put_record(link.control, Record::row_report, [&] {
      link.control.append(head);
      if (row != nullptr) link.report_writer.write_row(*row, rows_passed_, coded_, link.control);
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
  report.sequence = ++sequence_;
  if (report.form == Form::landmark) {
    const std::array unique{context_.identity.epoch, context_.identity.run, context_.identity.copy,
                            std::uint64_t{context_.self}, sequence_};
    report.landmark = XXH3_64bits(unique.data(), sizeof unique) | 1;
    landmarks_.add(report.landmark, report.owners.front().worker, report.row);
  }
  start_head(report.sequence, report.form);
  put_owners(head_, context_.identity.epoch, report.owners);
  if (report.landmark != 0) head_.fixed(report.landmark);
  const Row* row = has_row(report.form) ? report.row.get() : nullptr;
  const std::size_t size = pass_on(context_.self, head_.bytes(), row, nullptr);
  if (row != nullptr) spend(report.form, size);
  store(report.form, report.owners, report.landmark, report.row.get());
  repairs_.keep(std::move(report));
  return allowance_.cost(size);
}

void RowReports::tick() {
  if (context_.now < inventory_at_) return;
  inventory_at_ = context_.now + RowRepairs::kInventoryGap * context_.strain();
  start_head(++sequence_, Form::inventory);
  repairs_.put_inventory(head_, sequence_);
  pass_on(context_.self, head_.bytes(), nullptr, nullptr);
}

void RowReports::take_report(MachineId machine, Form form, std::uint64_t landmark, const Row* row) {
  if (owners_.empty()) return;
  if (form == Form::landmark)
    landmarks_.add(landmark, owners_.front().worker, std::make_shared<const Row>(*row));
  if (form == Form::passed_landmark) {
    const Landmark* known = landmarks_.find(landmark);
    if (known == nullptr) return repairs_.note_unknown_landmark(machine);
    row = known->row.get();
  }
  store(form, owners_, landmark, row);
  repairs_.note_stored(machine);
}

void RowReports::on_report(Link& link, Reader& in) {
  const Bytes whole = in.rest();
  const MachineId machine = take_machine(in);
  const Edition edition = Edition::take(in);
  const auto form = static_cast<Form>(in.below(static_cast<unsigned>(Form::passed_landmark) + 1));
  if (form != Form::inventory) take_owners(context_, in, edition.epoch, owners_);
  const auto landmark = form >= Form::landmark ? in.fixed<std::uint64_t>() : 0;
  // 0 stands for no name.
  if (form >= Form::landmark && landmark == 0) in.fail();
  const Bytes head = has_row(form) ? whole.first(whole.size() - in.rest().size()) : whole;
  // Every row is read, new or not, since the next is a difference from it.
  const Row* row = has_row(form) ? take_row(context_, link.report_reader, in) : nullptr;
  if (!in.ok() || machine == context_.self || !repairs_.note_if_newest(machine, edition)) return;

  const bool may_pass = row == nullptr || spend(form, whole.size());
  form == Form::inventory ? repairs_.take_inventory(machine, in)
                          : take_report(machine, form, landmark, row);
  if (in.ok() && may_pass) pass_on(machine, head, row, &link);
}

void RowReports::restore() {
  repairs_.forget_stored();
  for (const RowReport& report : repairs_.standing())
    store(report.form, report.owners, report.landmark, report.row.get());
}

}  // namespace hearsay
