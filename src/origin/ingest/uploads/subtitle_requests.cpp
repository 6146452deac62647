// An encoder's subtitles. They are small, so they are kept in the video head and not as blobs.
#include <fmt/format.h>

#include "media/subtitles/files.h"
#include "media/unsupported.h"
#include "origin/encoder/subtitle_sources.h"
#include "origin/ingest/uploads/encoder_request.h"
#include "origin/ingest/uploads/encoder_requests.h"

namespace touchline::origin {
namespace {

class subtitle_upload final : public encoder_request {
 public:
  using addition = std::function<void(encoder_state&, millis arrived_ms)>;

  subtitle_upload(const publishing_context& context, std::string name, std::string_view path, addition add)
      : encoder_request(context, std::move(name), path), add_(std::move(add)) {}

 private:
  std::optional<publish_result> add_to(head_draft& draft, const match_metadata& match) override {
    video_head& head = draft.head;
    add_(*head.mutable_encoders(), arrived_ms());
    const std::size_t bytes = head.encoders().subtitles().ByteSizeLong();
    if (head.info().ended_ms() != 0) {
      answer(match_has_ended(match));
    } else if (bytes >
               std::max(encoder::max_subtitle_bytes, match.video().encoders().subtitles().ByteSizeLong())) {
      answer_if_fresh(
          {409,
           "More than 128 KiB of subtitles would be waiting for their video. Send them in segments, "
           "at its pace and with its timestamps."});
    } else {
      return accepted(201);
    }
    return std::nullopt;
  }

  addition add_;
};

}  // namespace

submission upload_subtitle_init(const publish_queue& at, std::string name, const std::string& path,
                                const media::init_info& init) {
  auto add = [path, init](encoder_state& state, millis) { encoder::add_subtitle_init(state, path, init); };
  return {std::make_shared<subtitle_upload>(at.context(), std::move(name), path, std::move(add)), lane::video,
          0, encoder_timeout_ms};
}

std::variant<submission, publish_result> upload_subtitles(const publish_queue& at, std::string name,
                                                          const segment_label& label, std::string bytes) {
  try {
    media::require(bytes.size() <= encoder::max_subtitle_bytes, "it is over 128 KiB");
    media::read_subtitle_file(bytes, {.timescale = 1, .default_sample_duration = 1});
  } catch (const media::unsupported& cause) {
    return publish_result{422, fmt::format("This file of subtitles cannot be used: {}.", cause.what())};
  }
  const std::size_t size = bytes.size();
  auto add = [label, bytes = std::move(bytes)](encoder_state& state, millis arrived_ms) {
    subtitle_file file;
    file.set_path(label.path);
    file.set_content(bytes);
    file.set_arrived_ms(arrived_ms);
    encoder::add_subtitle_file(
        state, std::move(file),
        {label.subtitles, std::string(encoder::folder_of(label.path)) + label.init_name, label.in_order});
  };
  return submission{
      std::make_shared<subtitle_upload>(at.context(), std::move(name), label.path, std::move(add)),
      lane::video, size, encoder_timeout_ms};
}

}  // namespace touchline::origin
