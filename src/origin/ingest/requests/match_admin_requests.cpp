#include "origin/ingest/requests/match_admin_requests.h"

#include <algorithm>
#include <limits>

#include "model/replay.h"
#include "origin/ingest/seals/seal_draft.h"
#include "util/json.h"

namespace touchline::origin {
namespace {

util::json describe(const video_head& head) {
  const model::match_info& info = head.info();
  const bool ended = info.ended_ms() != 0;
  const char* const running = head.next() == 0 ? "waiting" : "live";
  const char* const over = info.replay_of() != 0 ? "replay" : "ended";
  return {{"match", info.name()},
          {"state", ended ? over : running},
          {"segments", head.next()},
          {"ended", ended ? util::json(info.ended_ms()) : util::json()},
          {"final", head.has_final_totals()},
          {"version", version_of(head)}};
}

class listing final : public operation {
 public:
  explicit listing(const publishing_context& context) : operation(context, "") {}

 private:
  void step(const match_metadata& /*match*/) override { step_without_match(); }

  void step_without_match() override {
    util::json matches = util::json::array();
    for (const auto& [id, match] : context().feed.matches()) {
      if (match.exists() && !match.video().info().deleted()) {
        matches.push_back(describe(match.video()));
      }
    }
    answer_if_fresh({200, util::dump({{"matches", std::move(matches)}})});
  }
};

class deletion final : public operation {
 public:
  deletion(const publishing_context& context, std::string name, bool force)
      : operation(context, std::move(name)), force_(force) {}

 private:
  void step(const match_metadata& match) override {
    if (match.video().info().ended_ms() == 0) {
      answer_if_fresh({409, "The match has not ended. End it first."});
    } else if (!force_ && !match.video().has_final_totals() && match.video().info().replay_of() != 0) {
      answer_if_fresh(
          {409,
           "This replay bill is not final, which it is 31 days after it opened. Wait, or lose its "
           "totals with --force (?force=true in the API)."});
    } else if (!force_ && !match.video().has_final_totals()) {
      answer_if_fresh({409,
                       "The match's totals are not final, which they are 61 minutes after its end. Wait, or "
                       "lose them with --force (?force=true in the API)."});
    } else if (!refuse_if_late(match, subject::deletion) && follows_writes(match.video(), {}, std::nullopt)) {
      tried_ = true;
      commit(match.id(), erase(match), {204});
    }
  }

  void step_after_deletion() override { tried_ ? answer({204}) : operation::step_after_deletion(); }

  [[nodiscard]] transaction erase(const match_metadata& match) const {
    video_head tombstone;
    tombstone.set_format(stored_format);
    *tombstone.mutable_info() = match.video().info();
    tombstone.mutable_info()->clear_choices();
    tombstone.mutable_info()->clear_stretch_starts_ms();
    tombstone.mutable_info()->clear_result();
    tombstone.mutable_info()->set_deleted(true);
    sign_edit(tombstone, subject::deletion);
    const previous_segment& last = match.video().previous();
    tombstone.set_name_used_until_ms(std::max(
        {cluster_time_ms(), last.time_ms() + last.duration_ms(), match.video().name_used_until_ms()}));
    tombstone.set_next(match.video().next());
    if (model::has_archive(match.video().info())) {
      tombstone.mutable_archive();  // so that every origin deletes its files
      tombstone.set_archive_folder(match.video().archive_folder());
      tombstone.set_shares_archive_folder(match.video().shares_archive_folder());
    }
    transaction work = retire(match, std::move(tombstone));
    work.erases.push_back(
        range_of(record::segment_fingerprints, match.id(), 0, std::numeric_limits<std::uint64_t>::max()));
    return work;
  }

  bool force_;
  bool tried_ = false;
};

}  // namespace

submission list_matches(const publish_queue& at) {
  return {std::make_shared<listing>(at.context()), lane::lookup};
}

submission delete_match(const publish_queue& at, std::string name, bool force) {
  return {std::make_shared<deletion>(at.context(), std::move(name), force), lane::edits};
}

}  // namespace touchline::origin
