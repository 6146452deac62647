#include "publishing/publisher.h"

#include <fmt/format.h>

#include <algorithm>
#include <limits>

#include "media/parts.h"
#include "overlay/input/catalogue.h"
#include "overlay/input/packages.h"
#include "util/json.h"
#include "util/log.h"

namespace touchline::publishing {
namespace {

constexpr millis event_poll_ms = 100;
constexpr millis seal_poll_ms = 50;
constexpr std::size_t batch_bytes = std::size_t{256} << 10;
/// A backlog of events is drawn from its source this much of the match at a time.
constexpr millis longest_draw_ms = 10'000;
/// Far past anything stored, so the origin refuses it and says what it expects.
constexpr std::uint64_t probe_number = std::numeric_limits<std::int32_t>::max();

template <class Callback, class... Arguments>
void tell(const Callback& callback, const Arguments&... arguments) {
  if (callback) {
    callback(arguments...);
  }
}

}  // namespace

/// The match's clock is the time that events are stamped with as they happen. Video trails it by a positive
/// feed lead, and events by a negative one.
class publisher::state {
 public:
  state(io::loop& owner, publisher_options options, video_source& video, event_source& events,
        publisher_observer observer)
      : loop_(owner),
        options_(std::move(options)),
        video_(video),
        events_(events),
        observer_(std::move(observer)),
        video_line_(owner, options_.origins, options_.http, options_.publisher),
        event_line_(owner, options_.origins, options_.http, options_.publisher),
        seal_line_(owner, options_.origins, options_.http, options_.publisher),
        seal_timer_(owner),
        video_timer_(owner),
        event_timer_(owner) {
    video_timer_.once(0, [this] { create_match(); });
  }

  void stall_video(bool stalled) {
    if (std::exchange(video_stalled_, stalled) && !stalled) {
      backlog_until_ms_ = running_match_ms();
      send_video();
    }
  }

  void stall_events(bool stalled) {
    events_stalled_ = stalled;
    send_events();
  }

  void finish() {
    if (stage_ == stage::preparing) {
      video_timer_.once(0, [this] { conclude({}); });
    } else if (stage_ == stage::playing) {
      stop_at_ms_ = match_ms();
      stall_video(false);
      stall_events(false);
      send_video();
    }
  }

 private:
  enum class stage : std::uint8_t { preparing, playing, ending, over };

  [[nodiscard]] millis video_delay_ms() const {
    return std::max(options_.feed_lead_ms, options_.min_video_delay_ms);
  }
  [[nodiscard]] millis event_delay_ms() const { return video_delay_ms() - options_.feed_lead_ms; }

  /// Never ahead of real time, which is how a faster clock ends.
  [[nodiscard]] millis running_match_ms() const {
    const millis played_ms = loop_.now_ms() - began_ms_;
    const auto faster_ms = static_cast<millis>(static_cast<double>(played_ms) * options_.speed);
    return std::min({began_match_ms_ + faster_ms, began_wall_ms_ + played_ms});
  }
  [[nodiscard]] millis match_ms() const { return std::min(running_match_ms(), stop_at_ms_); }

  [[nodiscard]] origin_request request(const char* verb, std::string_view path, std::string body) const {
    return {.verb = verb,
            .target = fmt::format("/v1/matches/{}{}", options_.match, path),
            .body = std::move(body),
            .token = path.empty() ? options_.operator_token : ""};
  }

  [[nodiscard]] origin_request segment_request(std::uint64_t number, millis time_ms,
                                               std::string bytes) const {
    origin_request put = request("PUT", fmt::format("/segments/{}", number), std::move(bytes));
    put.headers += fmt::format("Touchline-Time: {}\r\n", time_ms);
    return put;
  }

  /// Any answer but a 2xx or `also_fine` ends the run.
  void ask(origin_client& client, origin_request request, origin_client::callback then, int also_fine = 0) {
    std::string what = fmt::format("{} {}", request.verb, request.target);
    client.send(std::move(request), [this, what = std::move(what), then = std::move(then), also_fine](
                                        int status, const std::string& body) {
      if (stage_ == stage::over) {
        return;
      }
      if (status / 100 == 2 || status == also_fine) {
        then(status, body);
      } else {
        refused(what, status, body);
      }
    });
  }

  void refused(std::string_view what, int status, const std::string& body) {
    conclude(fmt::format("{} got {}: {}", what, status, read_problem(body).detail));
  }

  void conclude(const std::string& error) {
    stage_ = stage::over;
    seal_timer_.stop();
    video_timer_.stop();
    event_timer_.stop();
    tell(observer_.finished, error);
  }

  void create_match() {
    if (options_.operator_token.empty()) {
      find_our_place();
      return;
    }
    model::catalogue created = options_.choices;
    for (model::sponsor& package : *created.mutable_sponsor_records()) {
      package.set_withdrawn(true);
    }
    origin_request creation = request("PUT", "", overlay::catalogue_json(created));
    creation.can_wait = creation.heeds_retry_after = true;
    ask(
        video_line_, std::move(creation),
        [this](int status, const std::string&) { status == 201 ? put_packages(0) : find_our_place(); },
        options_.any_catalogue ? 409 : 0);
  }

  /// Those are the only records that a catalogue has here.
  void put_packages(int next) {
    if (next == options_.choices.sponsor_records_size()) {
      begin(0, 1);
      return;
    }
    const model::sponsor& record = options_.choices.sponsor_records(next);
    origin_request put = request("PUT", "/packages/" + record.name(),
                                 util::dump(overlay::package_json(options_.choices, record.package())));
    put.token = options_.operator_token;
    ask(video_line_, std::move(put), [this, next](int, const std::string&) { put_packages(next + 1); });
  }

  void probe(origin_request impossible, std::function<void(std::uint64_t expected)> then) {
    const auto read_expected = [this, then = std::move(then)](int status, const std::string& body) {
      if (const auto expected = read_problem(body).expected) {
        then(*expected);
      } else {
        refused("carrying on with the match", status, body);
      }
    };
    ask(video_line_, std::move(impossible), read_expected, 409);
  }

  void find_our_place() {
    probe(segment_request(probe_number, loop_.wall_ms(), "probe"), [this](std::uint64_t next_segment) {
      const std::string event = fmt::format(R"({{"seq":{},"time":0,"type":"probe"}})", probe_number);
      probe(request("POST", "/events", event), [this, next_segment](std::uint64_t next_seq) {
        begin(static_cast<segment_number>(next_segment), next_seq);
      });
    });
  }

  void begin(segment_number next_segment, std::uint64_t next_seq) {
    first_segment_ = next_segment_ = confirmed_end_ = next_segment;
    draw_segment();
    const double length_ms = static_cast<double>(
        video_.start_ms(next_segment + options_.segments.value_or(0)) - video_.start_ms(next_segment));
    began_ms_ = loop_.now_ms();
    began_wall_ms_ = loop_.wall_ms();
    began_match_ms_ = began_wall_ms_ - static_cast<millis>(length_ms - length_ms / options_.speed);
    own_time_ms_ = drawn_until_ms_ = began_match_ms_ - video_delay_ms();
    events_.begin(next_seq, own_time_ms_, video_.start_ms(next_segment));
    stage_ = stage::playing;
    tell(observer_.started, next_segment, next_seq);
    event_timer_.every(event_poll_ms, [this] { send_events(); });
    send_events();
    send_video();
  }

  void draw_segment() {
    const bool enough = options_.segments && next_segment_ - first_segment_ >= *options_.segments;
    segment_ = enough ? std::nullopt : video_.segment(next_segment_);
  }

  [[nodiscard]] millis segment_due_ms() const { return own_time_ms_ + video_delay_ms(); }
  [[nodiscard]] bool video_over() const { return !segment_ || segment_due_ms() > stop_at_ms_; }

  void send_video() {
    if (stage_ != stage::playing || video_stalled_) {
      return;
    }
    if (video_line_.busy()) {
      send_due_parts();
      return;
    }
    if (video_over()) {
      stop_at_ms_ = match_ms();
      stall_events(false);
    } else if (segment_->init != sent_init_ && segment_->init) {
      sent_init_ = segment_->init;
      origin_request put = request("PUT", "/init", *sent_init_);
      put.headers += fmt::format("Touchline-Segment: {}\r\n", next_segment_);
      ask(video_line_, std::move(put), [this](int, const std::string&) { send_video(); });
    } else if (const millis early_ms = segment_due_ms() - match_ms(); early_ms > 0) {
      send_video_in(early_ms);
    } else {
      put_segment();
    }
  }

  void send_video_in(millis early_ms) {
    video_timer_.once(static_cast<millis>(static_cast<double>(early_ms) / options_.speed) + 1,
                      [this] { send_video(); });
  }

  void put_segment() {
    tell(observer_.segment_sending, next_segment_, own_time_ms_, segment_due_ms() <= backlog_until_ms_);
    std::ranges::stable_sort(segment_->files, {}, &encoder_file::kind);
    put_files(0);
  }

  /// Those of one kind go together, as `touchline ingest` sends them. A 409 is for a track that came too
  /// late, and was replaced.
  void put_files(std::size_t next) {
    std::vector<encoder_file>& files = segment_->files;
    if (next == files.size()) {
      under_hls() && segment_->name.empty() ? segment_stored() : put_bytes();
      return;
    }
    std::vector<origin_request> puts;
    for (const file_kind kind = files[next].kind; next < files.size() && files[next].kind == kind; ++next) {
      puts.push_back(file_request(std::move(files[next])));
    }
    video_line_.send_together(std::move(puts),
                              [this, next](const std::vector<origin_client::answer>& answers) {
                                for (const auto& [status, body] : answers) {
                                  if (stage_ != stage::over && status / 100 != 2 && status != 409) {
                                    refused(fmt::format("a file of segment {}", next_segment_), status, body);
                                  }
                                }
                                if (stage_ != stage::over) {
                                  put_files(next);
                                }
                              });
  }

  [[nodiscard]] bool under_hls() const { return !segment_->files.empty() || !segment_->name.empty(); }

  [[nodiscard]] origin_request file_request(encoder_file file) const {
    origin_request put = request("PUT", "/hls/" + file.name, std::move(file.bytes));
    put.expected_refusal = 409;
    put.headers +=
        file.headers +
        (file.kind == file_kind::segment ? fmt::format("Touchline-Captured: {}\r\n", own_time_ms_) : "");
    return put;
  }

  [[nodiscard]] origin_request bytes_request(std::string bytes) const {
    return under_hls() ? file_request({segment_->name, std::move(bytes), file_kind::segment})
                       : segment_request(next_segment_, own_time_ms_, std::move(bytes));
  }

  void put_bytes() {
    parts_ = media::split_parts(segment_->bytes, options_.parts);
    if (parts_.size() > 1) {
      put_in_parts();
      return;
    }
    parts_.clear();
    origin_request put = bytes_request(std::move(segment_->bytes));
    put.can_wait = running_match_ms() - segment_due_ms() > segment_->duration_ms;  // it is part of a backlog
    ask(video_line_, std::move(put), [this](int, const std::string&) { segment_stored(); });
  }

  /// An upload under hls/ can be answered while it is only staged.
  void await_seals() {
    if (seal_line_.busy() || confirmed_end_ == next_segment_) {
      return;
    }
    origin_request list = request("GET", "", {});
    list.target = "/v1/matches";
    ask(seal_line_, std::move(list), [this](int, const std::string& body) {
      const util::json listed = util::json::parse(body);
      for (const util::json& each : listed.at("matches")) {
        if (each.at("match") == options_.match) {
          confirm_through(std::min(each.at("segments").get<segment_number>(), next_segment_));
        }
      }
      seal_timer_.once(seal_poll_ms, [this] { await_seals(); });
    });
  }

  void confirm_through(segment_number end) {
    while (confirmed_end_ < end) {
      tell(observer_.segment_confirmed, confirmed_end_++);
    }
  }

  void put_in_parts() {
    origin_request put = bytes_request({});
    put.headers += fmt::format("Touchline-Parts: {}\r\n", parts_.size());
    put.unfinished = true;
    const auto on_answer = [this](int status, const std::string& body) {
      const std::uint32_t parts_kept = read_problem(body).parts_kept;
      if (status == 409 && parts_kept == 0) {
        refused(fmt::format("segment {}", next_segment_), status, body);
        return;
      }
      if (status == 409) {
        log::warn("a segment closed short, as its parts came too late", {{"segment", next_segment_}});
        tell(observer_.segment_closed_short, next_segment_, parts_kept);
      }
      segment_stored();
    };
    ask(video_line_, std::move(put), on_answer, 409);
    send_due_parts();
  }

  /// A segment that has begun is finished, even after finish().
  void send_due_parts() {
    for (; sent_parts_ < parts_.size(); ++sent_parts_) {
      const millis due_ms = segment_due_ms() + (segment_->duration_ms * static_cast<millis>(sent_parts_) /
                                                static_cast<millis>(parts_.size()));
      if (const millis early_ms = due_ms - running_match_ms(); early_ms > 0) {
        send_video_in(early_ms);
        return;
      }
      tell(observer_.part_sending, next_segment_, due_ms <= backlog_until_ms_);
      video_line_.append(parts_[sent_parts_], sent_parts_ + 1 == parts_.size());
    }
  }

  void segment_stored() {
    parts_.clear();
    sent_parts_ = 0;
    const bool may_be_staged = under_hls();
    ++next_segment_;
    own_time_ms_ += segment_->duration_ms;
    draw_segment();
    may_be_staged ? await_seals() : confirm_through(next_segment_);
    if (events_.is_tied_to_video()) {
      send_events();
    }
    send_video();
  }

  void send_events() {
    if (stage_ != stage::playing || events_stalled_ || event_line_.busy()) {
      return;
    }
    const millis unsent_video_ms = own_time_ms_ + (sent_parts_ > 0 ? segment_->duration_ms : 0);
    const millis due_ms =
        std::min(match_ms() - event_delay_ms(), events_.is_tied_to_video() ? unsent_video_ms : stop_at_ms_);
    while (unsent_.empty() && drawn_until_ms_ < due_ms) {
      drawn_until_ms_ = std::min(due_ms, drawn_until_ms_ + longest_draw_ms);
      unsent_ = events_.until(drawn_until_ms_);
    }
    if (!unsent_.empty()) {
      post_batch(drawn_until_ms_ < due_ms);
    } else if (video_over() && !video_line_.busy() && confirmed_end_ == next_segment_) {
      end_match();
    }
  }

  void post_batch(bool behind) {
    std::string lines;
    auto batch_end = unsent_.begin();
    for (; batch_end != unsent_.end() && lines.size() < batch_bytes; ++batch_end) {
      lines += batch_end->canonical;
      lines += '\n';
    }
    tell(observer_.events_sending, std::span<const overlay::event>(unsent_.begin(), batch_end));
    const std::uint64_t last_seq = std::prev(batch_end)->seq;
    unsent_.erase(unsent_.begin(), batch_end);
    origin_request post = request("POST", "/events", std::move(lines));
    post.can_wait = true;
    ask(event_line_, std::move(post), [this, last_seq, behind](int, const std::string&) {
      tell(observer_.events_confirmed, last_seq);
      if (behind || !unsent_.empty()) {
        send_events();
      }
    });
  }

  void end_match() {
    stage_ = stage::ending;
    if (options_.end_match) {
      ask(video_line_, request("POST", "/end", {}), [this](int, const std::string&) { conclude({}); });
    } else {
      video_timer_.once(0, [this] { conclude({}); });
    }
  }

  io::loop& loop_;
  publisher_options options_;
  video_source& video_;
  event_source& events_;
  publisher_observer observer_;
  origin_client video_line_;
  origin_client event_line_;
  origin_client seal_line_;
  util::timer seal_timer_;
  util::timer video_timer_;
  util::timer event_timer_;
  stage stage_ = stage::preparing;

  millis began_ms_ = 0;  // monotonic
  millis began_wall_ms_ = 0;
  millis began_match_ms_ = 0;
  millis stop_at_ms_ = std::numeric_limits<millis>::max();

  segment_number first_segment_ = 0;
  segment_number next_segment_ = 0;
  segment_number confirmed_end_ = 0;
  std::optional<base_segment> segment_;  // that of next_segment_
  std::vector<std::string_view> parts_;  // of segment_, while it is being sent in parts
  std::size_t sent_parts_ = 0;
  millis own_time_ms_ = 0;
  shared_bytes sent_init_;
  bool video_stalled_ = false;
  millis backlog_until_ms_ = 0;

  std::vector<overlay::event> unsent_;
  millis drawn_until_ms_ = 0;
  bool events_stalled_ = false;
};

publisher::publisher(io::loop& owner, publisher_options options, video_source& video, event_source& events,
                     publisher_observer observer)
    : state_(std::make_unique<state>(owner, std::move(options), video, events, std::move(observer))) {}

publisher::~publisher() = default;

void publisher::stall_video(bool stalled) {
  state_->stall_video(stalled);
}

void publisher::stall_events(bool stalled) {
  state_->stall_events(stalled);
}

void publisher::finish() {
  state_->finish();
}

}  // namespace touchline::publishing
