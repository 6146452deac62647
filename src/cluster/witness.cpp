#include "cluster/witness.h"

#include <algorithm>
#include <system_error>

#include "cluster/data_folder.h"
#include "util/bytes.h"
#include "util/files.h"
#include "util/log.h"

namespace touchline::cluster {
namespace {

constexpr std::size_t witness_checksum_bytes = 32;
constexpr millis loss_shown_ms = 3'600'000;

bool lacks_a_start_of(const store_history& one, const store_history& other) {
  const std::int64_t oldest = one.starts().empty() ? 0 : one.starts(0).revision();
  return std::ranges::any_of(other.starts(), [&](const origin_start& start) {
    return oldest <= start.revision() && start.revision() <= one.revision() &&
           std::ranges::count(one.starts(), start.id(), &origin_start::id) == 0;
  });
}

bool is_same_end(const store_history& one, const store_history& other) {
  return end_of(one).SerializeAsString() == end_of(other).SerializeAsString();
}

/// The witness's last start must be the only one there.
bool confirms(const earlier_starts& excerpt) {
  return std::ranges::equal(excerpt.starts(), excerpt.asked_for().starts(), {}, &origin_start::id,
                            &origin_start::id);
}

/// Empty if the file is missing or damaged.
testimony load(const std::filesystem::path& file) try {
  const std::string bytes = util::read_file(file);
  const std::string body = bytes.substr(std::min(bytes.size(), witness_checksum_bytes));
  testimony saved;
  return bytes.starts_with(util::sha256(body)) && saved.ParseFromString(body) ? saved : testimony();
} catch (const std::system_error&) {
  return {};
}

}  // namespace

bool have_diverged(const store_history& one, const store_history& other) {
  return lacks_a_start_of(one, other) || lacks_a_start_of(other, one);
}

store_history end_of(const store_history& history) {
  store_history end;
  end.set_revision(history.revision());
  if (!history.starts().empty()) {
    *end.add_starts() = *history.starts().rbegin();
  }
  return end;
}

bool is_late(const store_history& seen, const store_history& read) {
  return !seen.starts().empty() && !read.starts().empty() && seen.revision() < read.starts(0).revision();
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
  bool lost = seen_.has_history() ? have_diverged(seen_.history(), read.history())
                                  : has_left_a_store_ && read.history().first_store();
  bool is_checked = !is_late(seen_.history(), read.history());
  for (const earlier_starts& excerpt : read.excerpts()) {
    if (!is_checked && is_same_end(excerpt.asked_for(), seen_.history())) {
      is_checked = true;
      lost |= !confirms(excerpt);
    }
  }
  if (lost) {
    note_loss();
  }
  if (lost || (is_checked && read.history().revision() > seen_.history().revision())) {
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
    *seen.mutable_history() = end_of(seen.history());
    origins.tell_origins(topic::witness, seen.SerializeAsString());
  };
  report();
  reports_.every(witness_period_ms, report);
}

}  // namespace touchline::cluster
