#include "origin/ingest/segment_upload.h"

#include <fmt/format.h>

#include <utility>

#include "admin/numbers.h"
#include "media/parts.h"
#include "origin/ingest/requests.h"
#include "overlay/input/event_time.h"

namespace touchline::origin {
namespace {

constexpr std::string_view parts_header = "Touchline-Parts";

std::variant<segment_label, publish_result> read_label(const http::request& request,
                                                       const admin::path_parts& path) {
  const auto number = admin::parse_number(path[4]);
  const auto time_ms = admin::parse_number(request.header("Touchline-Time"));
  const std::string_view parts_text = request.header(parts_header);
  const std::uint64_t parts = parts_text.empty() ? 1 : admin::parse_number(parts_text).value_or(0);
  if (!number) {
    return publish_result{400, "A segment's number is a whole number, counted from 0."};
  }
  if (!time_ms || !std::in_range<millis>(*time_ms)) {
    return publish_result{
        400, "Give the time of the segment's first frame, in Unix milliseconds, as Touchline-Time."};
  }
  if (parts < 1 || parts > media::max_parts) {
    return publish_result{400, fmt::format("Touchline-Parts is how many parts the segment will have, from 1 "
                                           "to {}.",
                                           media::max_parts)};
  }
  if (std::cmp_less(*time_ms, overlay::min_unix_ms)) {
    return publish_result{422, "Touchline-Time is too small to be in Unix milliseconds. Is it in seconds?"};
  }
  return segment_label{*number, static_cast<millis>(*time_ms), static_cast<std::uint32_t>(parts)};
}

publish_result empty_body() {
  return {400, "The body is empty. Send the segment's bytes."};
}

/// Seals one part at a time, in order. The end of the body overtakes the parts that are still to be sealed,
/// so a segment that comes all at once costs one seal.
class part_sink final : public http::body_sink, public std::enable_shared_from_this<part_sink> {
 public:
  part_sink(publish_queue& queue, std::string match, const segment_label& label, operation::callback respond)
      : queue_(queue),
        match_(std::move(match)),
        label_(label),
        respond_(std::move(respond)),
        next_part_(queue.context().clock) {}

  void on_data(std::string_view bytes) override {
    body_ += bytes;
    next_part_.once(0, [this] { seal_next_part(); });
  }

  void on_end() override {
    if (const auto refusal = body_.empty() ? empty_body() : refuse_container(media::identify(body_))) {
      refuse(*refusal);
    } else if (respond_) {
      queue_.submit(
          put_segment(queue_, match_, label_.number, label_.time_ms, std::move(body_), label_.planned_parts),
          std::exchange(respond_, nullptr));
    }
  }

  /// Every whole part is kept, and the segment stays open, since the encoder may repeat it here or elsewhere.
  void on_abort() override {
    if (respond_) {
      respond_ = [](const publish_result&) {};
      seal_next_part();
    }
  }

 private:
  /// Only after the one before is confirmed, or it could follow another encoder's.
  void seal_next_part() {
    if (!respond_ || sealing_ || taken_parts_ + 1 == label_.planned_parts) {
      return;
    }
    std::string_view rest = std::string_view(body_).substr(taken_bytes_);
    const auto part = media::take_part(rest);
    if (!part) {
      return;
    }
    if (const auto refusal = refuse_container(media::identify(*part))) {
      refuse(*refusal);
      return;
    }
    sealing_ = true;
    taken_bytes_ += part->size();
    queue_.submit(put_part(queue_, match_, label_, taken_parts_++, std::string(*part)),
                  [self = shared_from_this()](const publish_result& result) { self->on_sealed(result); });
  }

  void on_sealed(const publish_result& result) {
    sealing_ = false;
    if (result.status >= 400) {
      refuse(result);
    } else {
      queue_.context().clock.after(0, [self = shared_from_this()] { self->seal_next_part(); });
    }
  }

  void refuse(const publish_result& result) {
    if (respond_) {
      std::exchange(respond_, nullptr)(result);
    }
  }

  publish_queue& queue_;
  std::string match_;
  segment_label label_;
  operation::callback respond_;  // null once there is nothing more to do
  std::string body_;
  std::size_t taken_bytes_ = 0;
  std::uint32_t taken_parts_ = 0;
  bool sealing_ = false;
  util::timer next_part_;
};

}  // namespace

parsed_request read_segment(const publish_queue& at, const http::request& request,
                            const admin::path_parts& path) {
  const auto read = read_label(request, path);
  const auto* label = std::get_if<segment_label>(&read);
  if (label == nullptr) {
    return std::get<publish_result>(read);
  }
  if (request.body.empty()) {
    return empty_body();
  }
  if (auto refusal = refuse_container(media::identify(request.body))) {
    return *refusal;
  }
  return put_segment(at, std::string(path[2]), label->number, label->time_ms, std::string(request.body),
                     label->planned_parts);
}

std::shared_ptr<http::body_sink> stream_segment(publish_queue& at, const http::request& request,
                                                const admin::path_parts& path, operation::callback respond) {
  const auto read = read_label(request, path);
  const auto* label = std::get_if<segment_label>(&read);
  if (label == nullptr || label->planned_parts == 1) {
    return nullptr;
  }
  return std::make_shared<part_sink>(at, std::string(path[2]), *label, std::move(respond));
}

}  // namespace touchline::origin
