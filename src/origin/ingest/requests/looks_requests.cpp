#include "origin/ingest/requests/looks_requests.h"

#include <fmt/format.h>

#include "origin/ingest/seals/seal_draft.h"
#include "overlay/input/looks.h"
#include "overlay/input/sponsors.h"
#include "pixels/trial_drawing.h"

namespace touchline::origin {
namespace {

struct looks_edit {
  std::string subject;
  std::function<publish_result(model::looks&, const model::catalogue&)> apply;
  /// Why what it has changed cannot be drawn, if so. It runs on a worker.
  std::function<std::string(const model::looks&)> try_drawing;
  std::optional<blob> image;
};

publish_result looks_refusal(const std::string& error) {
  return {error.empty() ? 200 : 400, error};
}

class looks_change final : public operation {
 public:
  looks_change(const publishing_context& context, std::string match, looks_edit edit)
      : operation(context, std::move(match)), edit_(std::move(edit)) {}

 private:
  void step(const match_metadata& match) override {
    video_head head = match.video();
    model::catalogue& choices = *head.mutable_info()->mutable_choices();
    model::looks looks = overlay::looks_of(choices);
    const std::string before = looks.SerializeAsString();
    const publish_result applied = edit_.apply(looks, choices);
    const bool changes = looks.SerializeAsString() != before;
    const publish_result done{200, util::dump({{"match", match_name()}})};
    if (has_signed(head, edit_.subject)) {
      answer(done);
    } else if (applied.status != 200) {
      answer_if_fresh(applied);
    } else if (head.info().ended_ms() != 0) {
      answer(changes ? publish_result{409, "The match has ended, so its looks can no longer change."} : done);
    } else if (!refuse_if_late(match, edit_.subject) &&
               take_order(head, {edit_.subject}, changes ? std::nullopt : std::optional(done)) &&
               (!changes || can_be_shown(looks, choices))) {
      sign_edit(head, edit_.subject);
      if (changes) {
        *choices.mutable_looks() = std::move(looks);
        choices.set_revision(choices.revision() + 1);
      }
      commit(match.id(), replace_head(match, head), done);
    }
  }

  /// True if they are known to be. Otherwise it starts to find out. Only in a pixels match is text ours to
  /// draw.
  bool can_be_shown(const model::looks& looks, const model::catalogue& choices) {
    if (edit_.try_drawing && (choices.pixels() || edit_.image)) {
      compute(
          context().verifier,
          [looks, draw = std::exchange(edit_.try_drawing, nullptr)]() -> publish_result {
            try {
              const std::string flaw = draw(looks);
              return {flaw.empty() ? 200 : 422, "Nothing has been changed. " + flaw};
            } catch (const std::exception& failure) {
              return {503,
                      fmt::format("This origin cannot try how that would be drawn: {}.", failure.what())};
            }
          },
          then([this](publish_result verdict) { verdict_ = std::move(verdict); }));
      return false;
    }
    if (verdict_.status != 200) {
      answer_if_fresh(verdict_);
      return false;
    }
    return !edit_.image || secure(*edit_.image);
  }

  looks_edit edit_;
  publish_result verdict_;
};

submission submit(const publish_queue& at, std::string match, looks_edit edit) {
  return {std::make_shared<looks_change>(at.context(), std::move(match), std::move(edit)), lane::edits};
}

}  // namespace

submission change_players(const publish_queue& at, std::string match, std::string body) {
  auto apply = [body = std::move(body)](model::looks& looks, const model::catalogue& /*choices*/) {
    return looks_refusal(overlay::put_players(looks, body));
  };
  return submit(at, std::move(match), {"players", std::move(apply), pixels::check_players});
}

submission change_theme(const publish_queue& at, std::string match, std::string body) {
  auto apply = [body = std::move(body)](model::looks& looks, const model::catalogue& choices) {
    return looks_refusal(overlay::put_theme(looks, choices, body));
  };
  return submit(at, std::move(match), {"theme", std::move(apply), pixels::check_theme});
}

submission change_crest(const publish_queue& at, std::string match, bool of_home,
                        std::optional<std::string> image) {
  const overlay::sponsor_edit checked = image ? overlay::check_logo(*image) : overlay::sponsor_edit{};
  looks_edit edit{.subject = of_home ? "crests/home" : "crests/away"};
  if (image && checked.error.empty()) {
    edit.image = blob::of(std::move(*image));
    edit.try_drawing = [bytes = edit.image->bytes](const model::looks&) {
      return pixels::check_crest(*bytes);
    };
  }
  edit.apply = [=, hash = edit.image ? edit.image->hash : ""](model::looks& looks, const model::catalogue&) {
    (of_home ? looks.mutable_home() : looks.mutable_away())->set_crest_hash(hash);
    return publish_result{checked.status, checked.error};
  };
  return submit(at, std::move(match), std::move(edit));
}

}  // namespace touchline::origin
