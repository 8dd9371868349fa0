// Workers that join, move and retire by hand, and the answers about them as a program gets those.
#pragma once

#include "client/public_ids.hpp"
#include "ipc/desks.hpp"
#include "sim/asking_fixture.hpp"

namespace hearsay::sim {

class AskingAboutJoiners : public Asking {
 protected:
  using Form = ApplicationForm;

  // With `follows_all` off, machines follow only what is asked about, as in a large fleet.
  explicit AskingAboutJoiners(bool follows_all = true, const Fleet& fleet = with_resolution(0))
      : Asking(fleet) {
    for (Computer& computer : rig.computers) {
      if (!follows_all) computer.tuning.answers.most_columns_in_full = 0;
    }
  }

  void apply(std::size_t machine, const Form& form) {
    Computer& computer = rig.computers[machine];
    const Desks desks{computer.state_file->base(), computer.view()->header->geometry.state};
    std::optional<Result<>> ruling;
    for (int tries = 0; tries < 10 && !(ruling && *ruling); ++tries) {
      const auto posted = Application::post(desks.header().applications, form, computer.now());
      computer.wake_agent();
      ruling.reset();
      rig.run_until([&] { return ruling || (ruling = posted->take_ruling()); }, 2 * kSecond);
    }
    if (!ruling || !*ruling) throw std::runtime_error("an application was not granted");
  }
  // Returns its column. It has yet to be opened.
  WorkerId enrol(const std::string& name, std::size_t machine, Form::Wish wish = Form::Wish::join) {
    apply(machine, {wish, FixedText<64>(name)});
    rig.run_for(200 * kMillisecond);
    for (const WorkerEntry& entry : rig.computers[machine].in_force().workers) {
      if (entry.name == name && !entry.retired) return entry.id;
    }
    throw std::runtime_error(name + " has not joined");
  }
  void open(WorkerId column, std::size_t machine) {
    Computer& computer = rig.computers[machine];
    auto process = std::make_unique<WorkerProcess>(computer, column);
    reinterpret_cast<MailboxHeader*>(computer.mailbox_files.at(column)->base())
        ->takes_over.store(computer.in_force().worker(column)->moves);
    if (!rig.run_until([&] { return process->try_open(); }, 10 * kSecond))
      throw std::runtime_error("a worker did not open");
    rig.workers.resize(std::max<std::size_t>(rig.workers.size(), column + 1));
    rig.workers[column] = std::move(process);
    rig.homes[column] = machine;
  }
  WorkerId join(const std::string& name, std::size_t machine, Form::Wish wish = Form::Wish::join) {
    const WorkerId column = enrol(name, machine, wish);
    open(column, machine);
    return column;
  }
  Incarnation close(WorkerId column) {
    rig.endpoint(column).begin_close();
    rig.endpoint(column).finish_close();
    return crash(column);
  }
  void retire(const std::string& name, WorkerId column, std::size_t machine) {
    apply(machine, {Form::Wish::retire, FixedText<64>(name), close(column)});
  }

  ViewReader reader(std::size_t machine) { return {*rig.computers[machine].view(), nullptr}; }
  Time now_on(std::size_t machine) { return rig.computers[machine].now(); }
  // By public id, and so that the agent hears of the question.
  Freshest ask_on(std::size_t machine, WorkerId id, const FreshestOptions& options = {}) {
    Computer& computer = rig.computers[machine];
    Freshest answer = reader(machine).freshest(column_of(id), options, computer.now(),
                                               [&](AskId ask) { computer.asked_rows.insert(ask); });
    if (reader(machine).reuses_ids()) make_public(*computer.view(), answer, id);
    return answer;
  }
  Freshest keep_asking(std::size_t machine, WorkerId id, Time span,
                       const FreshestOptions& options = {}) {
    rig.run_until([&] { return ask_on(machine, id, options).subject != id; }, span,
                  50 * kMillisecond);
    return ask_on(machine, id, options);
  }
  // The cause with which a reliable `silent` lists that column by its state.
  std::optional<Cause> listed_unheard(std::size_t machine, WorkerId column, Time threshold) {
    const Silent all = reader(machine).silent(Duration(threshold), Silence::state, now_on(machine));
    const auto found = std::ranges::find(all.workers, column, &Presence::worker);
    if (!all.coverage.reliable || found == all.workers.end()) return std::nullopt;
    return found->cause;
  }
  Health health_on(std::size_t machine) {
    Health answer = reader(machine).health(now_on(machine));
    make_public(*rig.computers[machine].view(), answer);
    return answer;
  }
};

}  // namespace hearsay::sim
