/* Scratch allocations that all kernels share, so that they stay in the cache and are never
 * page-faulted again. */
#include <stdlib.h>

#include "kernels.h"

static Scratch shared_scratch, whole_batch_state;

static bool reserve_regions(Scratch *scratch, int region_count, const Index *byte_counts,
                            void **regions) {
    size_t required = CACHE_LINE_BYTES;
    for (int region = 0; region < region_count; region++)
        required += align_to_cache_line(byte_counts[region]);
    if (required > scratch->capacity) {
        free(scratch->allocation);
        scratch->allocation = malloc(required);
        scratch->capacity = scratch->allocation ? required : 0;
        if (!scratch->allocation)
            return false;
    }
    char *next = (char *)align_to_cache_line((uintptr_t)scratch->allocation);
    for (int region = 0; region < region_count; region++) {
        regions[region] = next;
        next += align_to_cache_line(byte_counts[region]);
    }
    return true;
}

bool reserve_scratch(int region_count, const Index *byte_counts, void **regions) {
    return reserve_regions(&shared_scratch, region_count, byte_counts, regions);
}

bool reserve_state(const BatchPart *part, int region_count, const Index *byte_counts,
                   void **regions) {
    Scratch *state = part->has_earlier_part || part->has_later_part ? part->state : &whole_batch_state;
    return reserve_regions(state, region_count, byte_counts, regions);
}
