#include "origin/etcd/origin_witness.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <algorithm>

#include "origin/etcd/etcd_wire.h"
#include "origin/etcd/member_disk.h"
#include "util/bytes.h"
#include "util/log.h"

namespace touchline::origin {
namespace {

/// How long the other edges get to report, once one has been heard.
constexpr millis hearing_ms = 3 * cluster::witness_period_ms;
/// The word of an edge that has stopped since.
constexpr millis report_lasts_ms = 60'000;
constexpr std::size_t starts_announced = 32;
constexpr std::size_t max_excerpts = 16;

/// A start moves here once it is no longer among the latest. The value is the key that it had.
std::string earlier_start_key(revision written_at) {
  return fmt::format("earlier-starts/{:016x}", written_at);
}

}  // namespace

origin_witness::origin_witness(const cluster::node_context& node, etcd_store& store,
                               cluster::broadcaster& edges, sessions::origin_sessions& ledger)
    : node_(node),
      store_(store),
      edges_(edges),
      ledger_(ledger),
      own_(node.loop, node.settings.data_dir, node.settings.owner.cluster_id),
      http_(node.loop, etcd_client_options(node.settings)),
      rounds_(node.loop) {
  edges_.on_report(cluster::topic::witness, [this](node_id from, std::string_view bytes) {
    if (cluster::testimony seen; seen.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
      reports_[from] = {std::move(seen), node_.loop.now_ms()};
    }
  });
  for (const auto& [edge, stamp] : own_.seen().ledger_stamps()) {
    ledger_.expect_stamp(edge, stamp);
  }
  read_history();
  rounds_.every(cluster::witness_period_ms, [this] {
    read_.Clear();
    read_log_ends();
    read_history();
    answer_members();
    own_.note_ledger_stamps(ledger_.ledger_stamps());
    lost_.Set(problem().empty() ? 0 : 1);
  });
}

std::string origin_witness::problem() const {
  const bool lost =
      own_.seen().saw_loss() || std::ranges::any_of(reports_, [this](const auto& each) {
        return each.second.seen.saw_loss() && node_.loop.now_ms() - each.second.at_ms < report_lasts_ms;
      });
  return lost ? "etcd has lost writes that other nodes had seen, so confirmed segments, events or commands "
                "may "
                "be gone"
              : "";
}

void origin_witness::read_history() {
  if (std::exchange(reading_, true)) {
    return;
  }
  transaction work{.reads = {key_range::under(starts_folder), {.first = first_store_key}}};
  std::vector<cluster::store_history> late = late_histories();
  for (const cluster::store_history& end : late) {
    work.reads.push_back({.first = earlier_start_key(end.starts(0).revision()),
                          .end = earlier_start_key(end.revision() + 1),
                          .limit = 2});
  }
  store_.run_after_start(work, [this, late = std::move(late)](const outcome& result) {
    reading_ = false;
    if (result.answered()) {
      on_history(result, late);
    }
  });
}

std::vector<cluster::store_history> origin_witness::late_histories() const {
  std::vector<cluster::store_history> ends;
  const auto add = [&](const cluster::store_history& seen) {
    if (ends.size() < max_excerpts && cluster::is_late(seen, last_history_)) {
      ends.push_back(cluster::end_of(seen));
    }
  };
  add(own_.seen().history());
  for (const auto& [edge, each] : reports_) {
    if (node_.loop.now_ms() - each.at_ms < hearing_ms) {
      add(each.seen.history());
    }
  }
  return ends;
}

void origin_witness::on_history(const outcome& result, const std::vector<cluster::store_history>& late) {
  std::vector<key_value> starts = result.reads.at(0);
  std::ranges::sort(starts, {}, &key_value::modified);
  last_history_.Clear();
  last_history_.set_revision(result.at);
  last_history_.set_first_store(!result.reads.at(1).empty());
  for (const key_value& stored : starts) {
    cluster::origin_start& start = *last_history_.add_starts();
    start.set_id(util::stable_hash(stored.key));
    start.set_revision(stored.modified);
  }
  *read_.mutable_history() = last_history_;
  read_.clear_excerpts();
  for (std::size_t place = 2; const cluster::store_history& end : late) {
    cluster::earlier_starts& excerpt = *read_.add_excerpts();
    *excerpt.mutable_asked_for() = end;
    for (const key_value& stored : result.reads.at(place++)) {
      excerpt.add_starts()->set_id(util::stable_hash(stored.value));
    }
  }
  if (starts.size() > starts_announced) {
    const key_value& oldest = starts.front();
    store_.run({.conditions = {{oldest.key, oldest.modified}},
                .puts = {{earlier_start_key(oldest.modified), oldest.key}},
                .erases = {{.first = oldest.key}}},
               [](const outcome& /*result*/) {});
  }
  announce();
}

void origin_witness::read_log_ends() {
  const std::optional<wanted_members> wanted =
      members_in(node_.view.map(), node_.view.node(node_.view.self()).name());
  for (const cluster::etcd_member_address& member : wanted ? wanted->all() : member_list()) {
    http::client_request request = status_request();
    request.timeout_ms = cluster::witness_period_ms;
    http_.send(member.client_url, request, [this, name = member.name](const http::client_response& response) {
      const util::json status = util::parse_json(response.body).value_or(nullptr);
      if (std::uint64_t index = 0;
          status.is_object() && absl::SimpleAtoi(status.value("raftAppliedIndex", ""), &index)) {
        (*read_.mutable_log_ends())[name] = index;
        announce();
      }
    });
  }
}

/// Only once etcd has answered in this round, and so is known to hold this store.
void origin_witness::announce() {
  if (read_.has_history()) {
    own_.hear(read_);
    edges_.announce(cluster::topic::witness, read_.SerializeAsString());
  }
}

bool origin_witness::has_heard_edges() {
  if (!reports_.empty() && !first_heard_ms_) {
    first_heard_ms_ = node_.loop.running_ms();
  }
  return first_heard_ms_ && node_.loop.running_ms() - *first_heard_ms_ >= hearing_ms;
}

void origin_witness::answer_members() try {
  if (!has_heard_edges()) {
    return;
  }
  for (const cluster::etcd_member_address& member : node_.settings.etcd_members) {
    const std::filesystem::path folder = node_.settings.data_dir.parent_path() / member.name;
    if (!awaits_witness(folder)) {
      continue;
    }
    const auto end_in = [&](const cluster::testimony& seen) {
      return seen.log_ends().contains(member.name) ? seen.log_ends().at(member.name) : 0;
    };
    std::uint64_t furthest = end_in(own_.seen());
    for (const auto& [edge, each] : reports_) {
      furthest = std::max(furthest, end_in(each.seen));
    }
    tell_witnessed(folder, furthest);
  }
} catch (const std::system_error& error) {
  log::warn("this machine's etcd member cannot be told what the edges have seen", {{"cause", error.what()}});
}

}  // namespace touchline::origin
