#include "origin/totals_finalizer.h"

#include "origin/ingest/seal_draft.h"
#include "sessions/model/receipt_window.h"

namespace touchline::origin {
namespace {

constexpr millis check_period_ms = 200;

class finalization final : public operation {
 public:
  finalization(const publishing_context& context, const model::match_info& match, sessions::totals counted)
      : operation(context, match.name()), id_(match.id()), counted_(std::move(counted)) {}

 private:
  void step(const match_metadata& match) override {
    video_head head = match.video();
    if (match.id() != id_ || head.has_final_totals()) {
      answer({});
      return;
    }
    head.mutable_final_totals()->mutable_by_sponsor()->Assign(counted_.by_sponsor.begin(),
                                                              counted_.by_sponsor.end());
    commit(match.id(), replace_head(match, head), {});
  }

  match_id id_;
  sessions::totals counted_;
};

}  // namespace

totals_finalizer::totals_finalizer(util::scheduler& clock, const metadata_cache& matches,
                                   publish_queue& requests, sessions::origin_sessions& sessions)
    : matches_(matches), requests_(requests), sessions_(sessions), timer_(clock) {
  timer_.every(check_period_ms, [this] { check_matches(); });
}

void totals_finalizer::check_matches() {
  for (const auto& [id, match] : matches_.matches()) {
    const video_head& head = match.video();
    if (head.info().deleted()) {
      sessions_.erase(id);
      continue;
    }
    if (head.has_final_totals()) {
      const auto& stored = head.final_totals().by_sponsor();
      sessions_.set_final(id, {stored.data(), static_cast<std::size_t>(stored.size())});
      continue;
    }
    const std::optional<sessions::totals> counted = sessions_.impressions().totals_of(id);
    if (!storing_ && counted && sessions::totals_settled(head.info(), counted->complete_as_of_ms)) {
      storing_ = true;
      requests_.submit({std::make_shared<finalization>(requests_.context(), head.info(), *counted)},
                       [this](const publish_result& /*result*/) { storing_ = false; });
    }
  }
}

}  // namespace touchline::origin
