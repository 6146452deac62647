#include "origin/replay_goals.h"

#include "model/replay.h"
#include "origin/ingest/seals/seal_draft.h"
#include "packages/met_goals.h"

namespace touchline::origin {
namespace {

constexpr millis goal_check_ms = 1000;

class goals_note final : public operation {
 public:
  goals_note(const publishing_context& context, const model::match_info& match,
             std::vector<std::uint64_t> counted)
      : operation(context, match), counted_(std::move(counted)) {}

 private:
  void step(const match_metadata& match) override {
    video_head head = match.video();
    model::catalogue& choices = *head.mutable_info()->mutable_choices();
    if (!packages::note_goals_met_in_replay(choices, counted_)) {
      answer({});
    } else {
      choices.set_revision(choices.revision() + 1);
      commit(match.id(), replace_head(match, head), {});
    }
  }

  std::vector<std::uint64_t> counted_;
};

}  // namespace

replay_goals::replay_goals(util::scheduler& clock, const metadata_cache& matches, publish_queue& requests,
                           sessions::billable_totals& impressions)
    : matches_(matches), requests_(requests), impressions_(impressions), timer_(clock) {
  timer_.every(goal_check_ms, [this] { check_matches(); });
}

void replay_goals::check_matches() {
  for (const auto& [id, match] : matches_.matches()) {
    const video_head& head = match.video();
    if (storing_ || !model::is_replay(head.info()) || head.has_final_totals() || head.rotations().empty()) {
      continue;
    }
    const std::optional<sessions::totals> counted = impressions_.of(head.info());
    if (model::catalogue choices = head.info().choices();
        counted && packages::note_goals_met_in_replay(choices, counted->by_sponsor)) {
      storing_ = true;
      requests_.submit({std::make_shared<goals_note>(requests_.context(), head.info(), counted->by_sponsor)},
                       [this](const publish_result& /*result*/) { storing_ = false; });
      return;
    }
  }
}

}  // namespace touchline::origin
