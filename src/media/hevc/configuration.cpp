#include "media/hevc/configuration.h"

#include "media/box_writer.h"
#include "media/unsupported.h"

namespace touchline::media::hevc {
namespace {

constexpr std::size_t general_level_at = 12;
constexpr std::size_t length_size_at = 21;
constexpr std::size_t arrays_at = 22;

/// Gives the bytes between the units to `on_fields`, and each unit, without its length, to `on_unit`.
template <class OnFields, class OnUnit>
void walk(std::string_view configuration, const OnFields& on_fields, const OnUnit& on_unit) {
  require(configuration.size() > arrays_at, "its hvcC box is damaged");
  on_fields(configuration.substr(0, arrays_at + 1));
  field_reader fields(configuration);
  for (std::uint64_t arrays = fields.skip(arrays_at).number(1); arrays > 0; --arrays) {
    on_fields(fields.rest().substr(0, 3));
    for (std::uint64_t units = fields.skip(1).number(2); units > 0; --units) {
      const std::uint64_t size = fields.number(2);
      const std::string_view nal = fields.rest().substr(0, size);
      require(size > 0 && !fields.skip(size).overran(), "its hvcC box is damaged");
      on_unit(nal);
    }
  }
}

}  // namespace

std::vector<std::string_view> units_in(std::string_view configuration, nal_type type) {
  std::vector<std::string_view> units;
  walk(
      configuration, [](std::string_view /*fields*/) {},
      [&](std::string_view nal) {
        if (type_of(nal) == type) {
          units.push_back(nal);
        }
      });
  return units;
}

std::vector<parameter_sets> read_configuration(std::string_view configuration) {
  const std::vector<std::string_view> sequences = units_in(configuration, nal_type::sps);
  const std::vector<std::string_view> pictures = units_in(configuration, nal_type::pps);
  require((configuration[length_size_at] & 3) == 3, "its NAL units do not have 4-byte lengths");
  require(sequences.size() <= 16 && pictures.size() <= 64, "its hvcC box is damaged");
  std::vector<parameter_sets> streams;
  for (const std::string_view sps : sequences) {
    const sequence_parameters sequence = read_sps(sps);
    for (const std::string_view pps : pictures) {
      if (const picture_parameters picture = read_pps(pps); picture.sequence_id == sequence.id) {
        streams.push_back({sequence, picture});
      }
    }
  }
  require(!streams.empty(), "its hvcC box lacks an SPS or a PPS");
  return streams;
}

std::string resize_configuration(std::string_view configuration, const new_size& size) {
  std::string out;
  walk(
      configuration, [&out](std::string_view fields) { out += fields; },
      [&](std::string_view nal) {
        const std::string resized = resize_unit(nal, size);
        require(resized.size() <= 0xffff, "its hvcC box is damaged");
        append_number(out, resized.size(), 2);
        out += resized;
      });
  out.at(general_level_at) = static_cast<char>(size.level);
  return out;
}

}  // namespace touchline::media::hevc
