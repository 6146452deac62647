#include "cluster/witness.h"

#include <algorithm>
#include <system_error>

#include "cluster/data_folder.h"
#include "util/bytes.h"
#include "util/files.h"
#include "util/log.h"

namespace touchline::cluster {
namespace {

constexpr std::size_t checksum_bytes = 32;
constexpr millis loss_shown_ms = 3'600'000;
/// A witness can tell nothing once the starts that followed a loss are forgotten.
constexpr int starts_kept = 32;

bool lacks_a_start_of(const store_history& one, const store_history& other) {
  const std::int64_t oldest =
      std::max(one.complete_from(), one.starts().empty() ? 0 : one.starts(0).revision());
  return std::ranges::any_of(other.starts(), [&](const origin_start& start) {
    return oldest <= start.revision() && start.revision() <= one.revision() &&
           std::ranges::count(one.starts(), start.id(), &origin_start::id) == 0;
  });
}

/// Empty if the file is missing or damaged.
testimony load(const std::filesystem::path& file) try {
  const std::string bytes = util::read_file(file);
  const std::string body = bytes.substr(std::min(bytes.size(), checksum_bytes));
  testimony saved;
  return bytes.starts_with(util::sha256(body)) && saved.ParseFromString(body) ? saved : testimony();
} catch (const std::system_error&) {
  return {};
}

}  // namespace

bool have_diverged(const store_history& one, const store_history& other) {
  return lacks_a_start_of(one, other) || lacks_a_start_of(other, one);
}

std::optional<int> thin_starts(store_history& history) {
  const int earlier = history.starts_size() - starts_kept;
  if (earlier < 0) {
    return std::nullopt;
  }
  history.set_complete_from(history.starts(earlier).revision());
  for (int index = 0; index < earlier; ++index) {
    if (history.starts(index).after_outage()) {
      return index;
    }
  }
  return earlier > starts_kept ? std::optional(0) : std::nullopt;
}

witness::witness(io::loop& loop, const std::filesystem::path& folder, const std::string& cluster_id)
    : file_(folder / "witness"),
      has_left_a_store_(places_of(folder, cluster_id).size() > 1),
      seen_(load(file_)),
      pause_(loop),
      loss_shown_(loop),
      thread_(loop, 1, "witness") {
  if (seen_.saw_loss()) {
    note_loss();
  }
}

void witness::hear(const testimony& read) {
  const bool lost = seen_.has_history() ? have_diverged(seen_.history(), read.history())
                                        : has_left_a_store_ && read.history().first_store();
  if (lost) {
    note_loss();
  }
  if (lost || read.history().revision() > seen_.history().revision()) {
    *seen_.mutable_history() = read.history();
    unsaved_ = true;
  }
  // A member that has joined again, or followed a survivor, may have a shorter log.
  for (const auto& [member, index] : read.log_ends()) {
    unsaved_ |= std::exchange((*seen_.mutable_log_ends())[member], index) != index;
  }
  save();
}

void witness::note_ledger_stamps(const std::map<node_id, std::uint64_t>& highest) {
  for (const auto& [edge, stamp] : highest) {
    unsaved_ |= std::exchange((*seen_.mutable_ledger_stamps())[edge], stamp) != stamp;
  }
  save();
}

void witness::note_loss() {
  log::error("etcd has lost writes that this node had seen",
             {{"mend", "check the matches and the cluster map, and publish under a new match name"}});
  seen_.set_saw_loss(true);
  loss_shown_.once(loss_shown_ms, [this] {
    seen_.clear_saw_loss();
    unsaved_ = true;
    save();
  });
}

void witness::save() {
  if (!unsaved_ || std::exchange(saving_, true)) {
    return;
  }
  unsaved_ = false;
  const auto failure = std::make_shared<std::string>();
  thread_.run(
      [file = file_, body = seen_.SerializeAsString(), failure] {
        try {
          util::write_file(file, util::sha256(body) + body);
        } catch (const std::system_error& error) {
          *failure = error.what();
        }
      },
      [this, failure] {
        if (!std::exchange(failing_, !failure->empty()) && failing_) {
          log::warn("how far etcd has got could not be saved", {{"cause", *failure}});
        }
        unsaved_ |= failing_;
        pause_.once(witness_period_ms, [this] {
          saving_ = false;
          save();
        });
      });
}

edge_witness::edge_witness(const node_context& node, gossip& origins)
    : witness_(node.loop, node.settings.data_dir, node.settings.owner.cluster_id), reports_(node.loop) {
  origins.on_broadcast(topic::witness, [this](node_id /*from*/, std::string_view bytes) {
    if (testimony read; read.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
      witness_.hear(read);
    }
  });
  const auto report = [this, &origins] {
    testimony seen = witness_.seen();
    seen.clear_history();
    origins.tell_origins(topic::witness, seen.SerializeAsString());
  };
  report();
  reports_.every(witness_period_ms, report);
}

}  // namespace touchline::cluster
