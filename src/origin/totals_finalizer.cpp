#include "origin/totals_finalizer.h"

#include "origin/ingest/seals/seal_draft.h"
#include "sessions/model/receipt_window.h"
#include "sessions/totals/monotonic_totals.h"

namespace touchline::origin {
namespace {

constexpr millis finality_check_ms = 200;
/// Times the bill's number, so that a bill of any size is finished in the end.
constexpr millis least_time_for_bill_ms = 15'000;
constexpr std::uint64_t runs_billed_a_ms = 1000;

/// Each turn of a package is a run that the bill must copy.
millis time_for_bill_ms(const video_head& head, const sessions::totals& counted) {
  std::uint64_t runs = 0;
  for (const packages::steered_rotation& each : head.rotations()) {
    runs = std::max(runs, sessions::total_of(counted.by_sponsor) / each.rotation().stages(0).turn_segments());
  }
  return least_time_for_bill_ms + static_cast<millis>(runs / runs_billed_a_ms);
}

/// Answers 200 if this request has taken the number.
class bill_claim final : public operation {
 public:
  bill_claim(const publishing_context& context, const model::match_info& match, std::uint32_t number)
      : operation(context, match), number_(number) {}

 private:
  void step(const match_metadata& match) override {
    video_head head = match.video();
    if (head.has_final_totals() || head.bills_begun() + 1 != number_) {
      answer({head.billed_by() == signature() ? 200 : 409});
      return;
    }
    head.set_bills_begun(number_);
    head.set_billed_by(signature());
    commit(match.id(), replace_head(match, head), {});
  }

  std::uint32_t number_;
};

class finalization final : public operation {
 public:
  finalization(const publishing_context& context, const model::match_info& match, sessions::totals counted)
      : operation(context, match), counted_(std::move(counted)) {}

 private:
  void step(const match_metadata& match) override {
    video_head head = match.video();
    if (head.has_final_totals() || head.bills_begun() != counted_.bill.number) {
      answer({});
      return;
    }
    stored_totals& stored = *head.mutable_final_totals();
    stored.mutable_by_sponsor()->Assign(counted_.by_sponsor.begin(), counted_.by_sponsor.end());
    stored.set_bill(counted_.bill.number);
    stored.set_bill_shards(counted_.bill.shards);
    stored.mutable_delivered()->Assign(counted_.delivered.by_sponsor.begin(),
                                       counted_.delivered.by_sponsor.end());
    stored.set_delivered_incomplete(counted_.delivered.incomplete);
    stored.mutable_redirected()->Assign(counted_.delivered.redirected.begin(),
                                        counted_.delivered.redirected.end());
    stored.set_missing_viewer_s(counted_.delivered.missing_viewer_s);
    commit(match.id(), replace_head(match, head), {});
  }

  sessions::totals counted_;
};

sessions::totals totals_in(const stored_totals& stored) {
  return {.by_sponsor = {stored.by_sponsor().begin(), stored.by_sponsor().end()},
          .is_final = true,
          .bill = {stored.bill(), stored.bill_shards()},
          .delivered = {{stored.delivered().begin(), stored.delivered().end()},
                        stored.delivered_incomplete(),
                        {stored.redirected().begin(), stored.redirected().end()},
                        stored.missing_viewer_s()}};
}

}  // namespace

totals_finalizer::totals_finalizer(util::scheduler& clock, const cluster::cluster_clock& time,
                                   const metadata_cache& matches, publish_queue& requests,
                                   sessions::origin_sessions& sessions)
    : clock_(clock), time_(time), matches_(matches), requests_(requests), sessions_(sessions), timer_(clock) {
  timer_.every(finality_check_ms, [this] { check_matches(); });
}

void totals_finalizer::check_matches() {
  std::vector<match_id> played;
  for (const auto& [id, match] : matches_.matches()) {
    const video_head& head = match.video();
    if (head.next() > 0 && !head.info().deleted() && !head.has_final_totals()) {
      played.push_back(id);
    }
    if (head.info().deleted()) {
      attempts_.erase(id);
      if (!head.lost()) {
        sessions_.erase(id);
      }
    } else if (head.has_final_totals()) {
      attempts_.erase(id);
      sessions_.set_final(id, totals_in(head.final_totals()));
    } else if (const std::optional<sessions::totals> counted = sessions_.impressions().totals_of(id);
               !storing_ && counted &&
               sessions::totals_settled(head.info(), counted->complete_as_of_ms - time_.unproven_ms())) {
      advance(head, *counted);
    }
  }
  if (matches_.current()) {
    sessions_.set_played(std::move(played));
  }
}

void totals_finalizer::advance(const video_head& head, const sessions::totals& counted) {
  attempt& last = attempts_[head.info().id()];
  if (last.number < head.bills_begun()) {
    last = {.number = head.bills_begun(), .seen_ms = clock_.now_ms()};
  }
  // A total never falls, so a bill that lacks something which has been counted since is written again.
  if (last.written &&
      sessions::total_of(last.written->by_sponsor) >= sessions::total_of(counted.by_sponsor)) {
    storing_ = true;
    requests_.submit({std::make_shared<finalization>(requests_.context(), head.info(), *last.written)},
                     [this](const publish_result& /*result*/) { storing_ = false; });
  } else if (last.written ||
             clock_.now_ms() - last.seen_ms >= last.number * time_for_bill_ms(head, counted)) {
    begin_bill(head.info(), last.number + 1);
  }
}

void totals_finalizer::begin_bill(const model::match_info& match, std::uint32_t number) {
  storing_ = true;
  requests_.submit({std::make_shared<bill_claim>(requests_.context(), match, number)},
                   [this, id = match.id(), number,
                    with_deliveries = match.choices().bills_deliveries()](const publish_result& result) {
                     storing_ = false;
                     if (result.status == 200) {
                       attempt& mine = attempts_[id] = {.number = number, .seen_ms = clock_.now_ms()};
                       mine.writer = sessions_.write_bill(
                           id, number, with_deliveries,
                           [&mine](const sessions::totals& billed) { mine.written = billed; });
                     }
                   });
}

}  // namespace touchline::origin
