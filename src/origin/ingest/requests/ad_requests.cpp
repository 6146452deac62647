#include "origin/ingest/requests/ad_requests.h"

#include "ads/breaks.h"
#include "ads/plan.h"
#include "ads/pod.h"
#include "origin/ingest/seals/seal_draft.h"

namespace touchline::origin {
namespace {

model::advertising& advertising_of(video_head& head) {
  return *head.mutable_info()->mutable_choices()->mutable_advertising();
}

/// Edits the head's advertising, given the cluster's time, and returns the answer.
using ad_edit = std::function<publish_result(video_head&, millis now_ms)>;

class ad_change final : public operation {
 public:
  ad_change(const publishing_context& context, std::string match, std::string subject, ad_edit edit)
      : operation(context, std::move(match)), subject_(std::move(subject)), edit_(std::move(edit)) {}

 private:
  void step(const match_metadata& match) override {
    video_head head = match.video();
    if (has_signed(head, subject_)) {
      answer(attempted_);
      return;
    }
    const publish_result result = edit_(head, cluster_time_ms());
    model::catalogue& choices = *head.mutable_info()->mutable_choices();
    const bool changes = choices.advertising().SerializeAsString() !=
                         match.video().info().choices().advertising().SerializeAsString();
    if (head.info().ended_ms() != 0) {
      answer({409, "The match has ended, so its ads can no longer change."});
    } else if (result.status >= 400) {
      answer_if_fresh(result);
    } else if (!refuse_if_late(match, subject_) &&
               take_order(head, {subject_}, changes ? std::nullopt : std::optional(result))) {
      attempted_ = result;
      sign_edit(head, subject_);
      choices.set_revision(choices.revision() + 1);
      commit(match.id(), replace_head(match, head), result);
    }
  }

  std::string subject_;
  ad_edit edit_;
  publish_result attempted_;  // by a write whose answer may have been lost
};

class ads_reading final : public operation {
 public:
  ads_reading(const publishing_context& context, std::string match, bool with_url)
      : operation(context, std::move(match)), with_url_(with_url) {}

 private:
  void step(const match_metadata& match) override {
    util::json shown = ads::advertising_json(match.video().info().choices());
    if (!with_url_ && shown.contains("vast")) {
      shown["vast"]["url"] = nullptr;
    }
    answer_if_fresh({200, util::dump(shown)});
  }

  bool with_url_;
};

submission change(const publish_queue& at, std::string match, std::string subject, ad_edit edit) {
  return {std::make_shared<ad_change>(at.context(), std::move(match), std::move(subject), std::move(edit)),
          lane::edits};
}

}  // namespace

std::optional<publish_result> withdraw_from(video_head& head, const std::string& name) {
  model::advertising& all = advertising_of(head);
  const auto index = ads::find_creative(all, name);
  if (index && ads::covers(all.latest_break(), std::max(head.next(), all.latest_break().first_segment()))) {
    return publish_result{
        409, "A break may be showing this creative. Wait for its end, or end it with DELETE /breaks."};
  }
  if (index) {
    ads::withdraw(all, *index);
  }
  return std::nullopt;
}

submission withdraw_creative(const publish_queue& at, std::string match, const std::string& name) {
  return change(at, std::move(match), subject::creative(name), [name](video_head& head, millis /*now_ms*/) {
    const auto& known = advertising_of(head).creatives();
    if (std::none_of(known.begin(), known.end(), [&name](const auto& each) { return each.name() == name; })) {
      return publish_result{404, "The match has no such creative. GET /ads lists them."};
    }
    return withdraw_from(head, name).value_or(publish_result{204});
  });
}

submission put_ad_plan(const publish_queue& at, std::string match, std::string body) {
  return change(at, std::move(match), subject::ad_plan,
                [body = std::move(body)](video_head& head, millis /*now_ms*/) {
                  model::catalogue& choices = *head.mutable_info()->mutable_choices();
                  const std::string error = ads::put_plan(choices, body);
                  return error.empty() ? publish_result{200, util::dump(ads::advertising_json(choices))}
                                       : publish_result{400, error};
                });
}

submission read_ads(const publish_queue& at, std::string match, bool with_url) {
  return {std::make_shared<ads_reading>(at.context(), std::move(match), with_url), lane::lookup};
}

submission start_break(const publish_queue& at, std::string match, millis duration_ms) {
  return change(at, std::move(match), subject::ad_break, [duration_ms](video_head& head, millis now_ms) {
    model::advertising& all = advertising_of(head);
    if (!ads::has_creative_for(all, duration_ms)) {
      return publish_result{
          409, "The match has no creative that fits this break. Upload one with PUT /creatives/{id}."};
    }
    if (!ads::covers(all.latest_break(), next_number(head))) {
      ads::begin_break(all, {next_number(head), duration_ms, now_ms});
      return publish_result{201, util::dump(ads::break_json(all))};
    }
    return all.latest_break().slots() == ads::slots_in(all, duration_ms)
               ? publish_result{200, util::dump(ads::break_json(all))}
               : publish_result{409,
                                "A break of another length is running. End it first, with DELETE /breaks."};
  });
}

submission stop_break(const publish_queue& at, std::string match) {
  return change(at, std::move(match), subject::ad_break, [](video_head& head, millis /*now_ms*/) {
    ads::end_break(advertising_of(head), next_number(head));
    return publish_result{204};
  });
}

}  // namespace touchline::origin
