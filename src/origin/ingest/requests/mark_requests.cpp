#include "origin/ingest/requests/mark_requests.h"

#include "origin/ingest/requests/head_reading.h"
#include "origin/ingest/seals/marking.h"
#include "origin/ingest/seals/seal_draft.h"
#include "overlay/input/labels.h"
#include "util/bytes.h"

namespace touchline::origin {
namespace {

constexpr std::uint32_t max_mark_s = 3600;

class mark_change final : public operation {
 public:
  mark_change(const publishing_context& context, std::string match, std::string_view body)
      : operation(context, std::move(match)) {
    const util::json object = util::parse_json(body).value_or(nullptr);
    if (!object.is_object()) {
      error_ = "a mark must be a JSON object, but " + util::why_not_an_object(body);
      return;
    }
    error_ = object.contains("duration_s")
                 ? overlay::first_error(
                       {overlay::check_keys(object, "a mark", {"duration_s"}),
                        object["duration_s"] == 0
                            ? ""
                            : overlay::read_count(object, "duration_s", "seconds", max_mark_s, duration_s_)})
                 : R"(Say how long to mark the picture, as in {"duration_s": 120}. 0 ends the mark.)";
  }

 private:
  void step(const match_metadata& match) override {
    video_head head = match.video();
    const publish_result done{200, util::dump({{"match", match_name()}, {"duration_s", duration_s_}})};
    if (!error_.empty()) {
      answer({400, error_});
    } else if (has_signed(head, subject::mark)) {
      answer(done);
    } else if (!head.info().choices().pixels()) {
      answer_if_fresh({409, R"(Only a match with "compositor": "pixels" has bands that can be marked.)"});
    } else if (head.info().ended_ms() != 0) {
      answer({409, "The match has ended, so there is nothing left to mark."});
    } else if (!refuse_if_late(match, subject::mark) && take_order(head, {subject::mark}, std::nullopt)) {
      sign_edit(head, subject::mark);
      mark_next(head, duration_s_ * millis{1000});
      commit(match.id(), replace_head(match, head), done);
    }
  }

  std::uint32_t duration_s_ = 0;
  std::string error_;
};

util::json marks_json(bool with_keys, const video_head& head) {
  util::json marks = util::json::array();
  for (const mark_window& each : head.marks()) {
    marks.push_back({{"key", with_keys ? util::json(util::to_hex(each.key())) : util::json()},
                     {"first", each.first()},
                     {"segments", each.end() - each.first()},
                     {"left_ms", each.left_ms()}});
  }
  return {{"marks", marks}};
}

}  // namespace

submission change_mark(const publish_queue& at, std::string match, std::string_view body) {
  return {std::make_shared<mark_change>(at.context(), std::move(match), body), lane::edits};
}

submission read_marks(const publish_queue& at, std::string match, bool with_keys) {
  return read_head(at, std::move(match), std::bind_front(marks_json, with_keys));
}

}  // namespace touchline::origin
