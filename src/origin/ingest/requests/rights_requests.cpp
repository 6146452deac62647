#include "origin/ingest/requests/rights_requests.h"

#include "model/replay.h"
#include "model/territories.h"
#include "origin/ingest/requests/head_reading.h"
#include "origin/ingest/seals/seal_draft.h"

namespace touchline::origin {
namespace {

publish_result described(const model::territories& rule) {
  return {200, util::dump(model::to_json(rule))};
}

class rights_change final : public operation {
 public:
  rights_change(const publishing_context& context, std::string match, model::territories rule)
      : operation(context, std::move(match)), rule_(std::move(rule)) {}

 private:
  void step(const match_metadata& match) override {
    video_head head = match.video();
    model::catalogue& choices = *head.mutable_info()->mutable_choices();
    const bool changes = model::to_json(choices.rights()) != model::to_json(rule_);
    const publish_result done = described(rule_);
    if (has_signed(head, subject::rights)) {
      answer(done);
    } else if (head.info().ended_ms() != 0 &&
               (!model::is_replay(head.info()) || head.info().replay_of() != 0)) {
      answer(changes ? publish_result{409, "The match has ended, so its rights can no longer change."}
                     : done);
    } else if (!refuse_if_late(match, subject::rights) &&
               take_order(head, {subject::rights}, changes ? std::nullopt : std::optional(done))) {
      sign_edit(head, subject::rights);
      if (changes) {
        *choices.mutable_rights() = rule_;
        choices.set_revision(choices.revision() + 1);
      }
      commit(match.id(), replace_head(match, head), done);
    }
  }

  model::territories rule_;
};

}  // namespace

submission change_rights(const publish_queue& at, std::string match, model::territories rule) {
  return {std::make_shared<rights_change>(at.context(), std::move(match), std::move(rule)), lane::edits};
}

submission read_rights(const publish_queue& at, std::string match) {
  return read_head(at, std::move(match),
                   [](const video_head& head) { return model::to_json(head.info().choices().rights()); });
}

}  // namespace touchline::origin
