#include "origin/ingest/routes/part_sink.h"

#include <fmt/format.h>

#include <utility>

#include "admin/numbers.h"
#include "media/parts.h"

namespace touchline::origin {
namespace {

/// Seals parts in order: the first by itself, and then all that have come during each write. The end of the
/// body overtakes the parts that are still to be sealed, so a segment that comes all at once costs one seal.
class part_sink final : public http::body_sink, public std::enable_shared_from_this<part_sink> {
 public:
  part_sink(publish_queue& queue, std::uint32_t planned, part_requests requests, request_source source,
            operation::callback respond)
      : queue_(queue),
        requests_(std::move(requests)),
        source_(std::move(source)),
        respond_(std::move(respond)),
        arrived_{planned},
        next_part_(queue.context().clock) {}

  void on_data(std::string_view bytes) override {
    body_ += bytes;
    next_part_.once(0, [this] { seal_next_part(); });
  }

  void on_end() override {
    if (respond_) {
      submit(requests_.whole(std::exchange(body_, {}), arrived_),
             [respond = std::exchange(respond_, nullptr),
              live = std::move(live_)](const publish_result& result) { respond(result); });
    }
  }

  /// Every whole part is kept, and the segment stays open, since the encoder may repeat it here or elsewhere.
  void on_abort() override {
    connected_ = false;
    live_.clear();
    if (respond_) {
      respond_ = [](const publish_result&) {};
      seal_next_part();
    }
  }

 private:
  /// Only after the one before is confirmed, or it could follow another encoder's.
  void seal_next_part() {
    const std::size_t before = arrived_.parts.size();
    if (!respond_ || sealing_ || !take_part()) {
      return;
    }
    while (before > 0 && take_part()) {
    }
    sealing_ = true;
    parsed_request parsed = requests_.part(arrived_);
    if (const auto* job = std::get_if<submission>(&parsed); job != nullptr && connected_) {
      for (const blob& part : std::span(arrived_.parts).subspan(before)) {
        live_.push_back(queue_.uploads().add({job->request->match_name(), part.hash}));
      }
    }
    submit(std::move(parsed),
           [self = shared_from_this()](const publish_result& result) { self->on_sealed(result); });
  }

  bool take_part() {
    std::string_view rest = std::string_view(body_).substr(taken_bytes_);
    const auto part = arrived_.parts.size() + 1 == arrived_.planned ? std::nullopt : media::take_part(rest);
    if (part) {
      taken_bytes_ += part->size();
      arrived_.parts.push_back(blob::of(std::string(*part)));
    }
    return part.has_value();
  }

  void on_sealed(const publish_result& result) {
    sealing_ = false;
    if (result.status < 300) {
      report_progress();
      queue_.context().clock.after(0, [self = shared_from_this()] { self->seal_next_part(); });
    } else if (respond_) {
      live_.clear();
      std::exchange(respond_, nullptr)(result);
    }
  }

  void submit(parsed_request parsed, operation::callback done) {
    if (auto* job = std::get_if<submission>(&parsed)) {
      job->source = source_;
      job->source->arrived_ms = queue_.context().clock.now_ms();
      queue_.submit(std::move(*job), std::move(done));
    } else {
      done(std::get<publish_result>(parsed));
    }
  }

  publish_queue& queue_;
  part_requests requests_;
  request_source source_;
  operation::callback respond_;  // null once there is nothing more to do
  std::string body_;
  std::size_t taken_bytes_ = 0;
  arrived_parts arrived_;
  bool sealing_ = false;
  bool connected_ = true;
  std::vector<std::shared_ptr<const live_upload>> live_;  // one for each part, until the upload is answered
  util::timer next_part_;
};

}  // namespace

std::variant<std::uint32_t, publish_result> read_planned_parts(const http::request& request) {
  const std::string_view text = request.header("Touchline-Parts");
  const std::uint64_t parts = text.empty() ? 1 : admin::parse_number(text).value_or(0);
  if (parts < 1 || parts > media::max_parts) {
    return publish_result{
        400, fmt::format("Touchline-Parts is how many parts the segment will have, from 1 to {}.",
                         media::max_parts)};
  }
  return static_cast<std::uint32_t>(parts);
}

std::shared_ptr<http::body_sink> make_part_sink(publish_queue& queue, std::uint32_t planned,
                                                part_requests requests, const request_source& source,
                                                operation::callback respond) {
  return std::make_shared<part_sink>(queue, planned, std::move(requests), source, std::move(respond));
}

}  // namespace touchline::origin
